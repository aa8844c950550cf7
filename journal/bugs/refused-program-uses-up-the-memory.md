# A host that refuses a program for lack of memory uses up what it has left

- **State.** Fixed.
- **Ids.** holds 2.
- **Found by** a model tester.
- **How it showed.** Under a limit such as `ulimit -d`, a host refused a larger program. Its heap then grew by over 100 KB a second, until the limit was reached or the deploy was taken back.
- **Cause.** The host tries the revision again each second, and each time it searched its heap for freed memory to give back. Near a limit, that search ends only once it has made the heap grow.
- **Fix.** There is no search after a look at the revisions that fails as the last one did. The next try reuses that memory.
- **Tests.** `test_trying_it_again_and_again_uses_up_no_memory` in `tests/e2e/hosts/test_memory_limits.py`.

# Each deploy that adds variables leaves two images behind

- **State.** Fixed.
- **Ids.** sizes 3.
- **Found by** a model tester.
- **How it showed.** Forty deploys that each added 2.4 KB to four programs of 1 MB took every host from 125 to 565 MB.
- **Cause.** A copy keeps the buffers that it has outgrown, since a transfer may still be sent from one. It took new ones of just the size needed.
- **Fix.** They grow by half, so all that are outgrown add up to under twice the last. Freeing them would need to know when each transfer ends, for no more gain. In 100 such deploys to one program, a host went from 55 to 106 MB in the first 40, and to 108 MB in the rest.
- **Tests.** `GrowingTest` in `tests/e2e/hosts/test_memory_limits.py`.

# A drain of a host that is stopping skips its check

- **Ids.** tools 15
- **State.** Fixed.
- **Found by** a model tester of release 0.8.0.
- **How it showed.** It was taken during a shutdown, and the host was still drained after the next start.
- **Cause.** A stopping host reports that it is draining, and the check was only for others.
- **Fix.** It is refused.
- **Tests.** `test_a_host_that_is_stopping_is_not_drained` in `tests/e2e/hosts/test_patching.py`.

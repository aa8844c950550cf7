# `--accept-loss` for one variable gave up all values of another controller

- **Ids.** leads 10
- **State.** Fixed.
- **Found by** a model tester of the core.
- **How it showed.** After two stopped deploys at a desk, a controller started on another host from initial values.
- **Cause.** The option also cleared the mark that makes hosts compare their seats.
- **Fix.** It leaves that mark alone.
- **Tests.** `ConsentTest` in tests/e2e/deploy/test_recovery.py.

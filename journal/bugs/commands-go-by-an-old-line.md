# Commands went by one host of a line that the plant had left

- **Ids.** leads 11, leads 16
- **State.** Fixed.
- **Found by** a model tester of the core.
- **How it showed.** A whole backup exited with 0 and lacked a controller. A revoked token still wrote.
- **Cause.** A command took the highest number that any host had.
- **Fix.** Ancestors decide, and between two lines the time. Numbers also count on after a recovery.
- **Tests.** `OldLineTest` in tests/e2e/deploy/test_recovery.py.

# `operate.token` could not be replaced while the newest rules refused a program

- **Ids.** operator 32
- **State.** Fixed.
- **Found by** a model tester of the operator's tools.
- **How it showed.** `vplc check` exited with 2, and made no token.
- **Cause.** It compiled before it made keys.
- **Fix.** A plant that has keys gets the missing ones first.
- **Tests.** `UpkeepTest` in tests/e2e/deploy/test_upkeep.py.

# A stopped deploy took the stand-ins from a healed controller

- **Ids.** seats 5
- **State.** Fixed.
- **Found by** a model tester of seats and healing.
- **How it showed.** After lost revisions, or a deploy that removed the stand-ins or the controller, only a forced resume worked, and it lost a write.
- **Cause.** The recovery dropped the number that amendments are matched by, and a stopped deploy read no amendments.
- **Fix.** A recovery keeps it. A stopped deploy reads the amendments in the data folders on its machine. A controller that returns gets the amendments that the hosts still have.
- **Tests.** `HealedTest` and `MovedTest` in tests/e2e/deploy/test_recovery.py.

# After a hold, `--keep-revisions 2` deleted what a rollback needs

- **Ids.** leads 29
- **State.** Fixed.
- **Found by** a model tester of the core.
- **How it showed.** The rollback said that its revision had been deleted.
- **Cause.** The hold's revision counted as one of the two.
- **Fix.** A deploy keeps all that a rollback would read. Only one that a full etcd has failed keeps just the number that it was given.
- **Tests.** `UpkeepTest` in tests/e2e/deploy/test_upkeep.py.

# After a recovery, a rollback undoes two deploys and names one

- **State.** Fixed.
- **Ids.** lineage 6.
- **Found by** a model tester of the fixes to revisions.
- **How it showed.** The revisions were put back from 4 to 2, a stop recorded a revision 3, and a deploy went on from a host's revision 4. A rollback said that it undid revision 4, and gave the programs of revision 2.
- **Cause.** A rollback took whatever had the number before.
- **Fix.** It takes only an ancestor, and otherwise says that the revision is gone.
- **Tests.** `GapTest` in `tests/e2e/deploy/test_recovery.py`.

# After lost revisions, a grown controller resumed from a host that it had outgrown

- **Ids.** leads 1
- **State.** Fixed.
- **Found by** a model tester of the core.
- **How it showed.** After the manual's steps, or a new name for the plant, a plain resume lost a write and a stop.
- **Cause.** The new first revision kept the seats but not the move, so every stored membership was void.
- **Fix.** The deploy builds on all of the host's copy: [one line of revisions](../one-line-of-revisions.md). A host refuses a revision that has another founding or move.
- **Tests.** `MovedTest` in tests/e2e/deploy/test_recovery.py, and the seeded `Recovery` tests in tests/deploy/recovery_test.cpp.

# Void healing came back after lost revisions

- **Ids.** leads 9, leads 21
- **State.** Fixed.
- **Found by** a model tester of the core.
- **How it showed.** A controller needed a seat that had no host, and a forced resume lost a write.
- **Cause.** Amendments are matched by the number of the revision that seated the controller. The recovery set that back to 0, and later deploys gave old numbers out again.
- **Fix.** Both are kept: [one line of revisions](../one-line-of-revisions.md). A host refuses a revision of another line that changes that number.
- **Tests.** `Recovery.ItBuildsOnWhatADeployWithNoLossWouldHave` in tests/deploy/recovery_test.cpp, and `MovedTest` in tests/e2e/deploy/test_recovery.py.

# A failed sync hides that a deploy is recorded

- **Ids.** keeper 3
- **State.** Fixed.
- **Found by** a model tester of the operator's tools.
- **How it showed.** The sync of the `revisions` folder failed. The deploy exited with 1 and only that error, and the hosts changed the program 13 s later.
- **Cause.** The folder is synced after the revision has its name, and the error was passed on bare.
- **Fix.** The message says that the revision is recorded.
- **Tests.** `test_a_failed_sync_after_the_record_says_that_it_is_recorded`.

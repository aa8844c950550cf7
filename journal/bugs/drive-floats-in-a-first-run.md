# A drive floats during a slow task's first run

- **Ids.** motion 21
- **State.** Fixed.
- **Found by** a model tester of motion.
- **How it showed.** Its load sank by 141 counts while `MC_Power` showed no `Status`.
- **Cause.** The drive was enabled while its target still followed its position.
- **Fix.** It stays at "switched on" until every task has run.
- **Tests.** `Feedback.NoDriveIsEnabledDuringALongFirstRun`.

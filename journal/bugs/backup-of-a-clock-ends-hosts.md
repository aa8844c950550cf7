# A backup of a retained `RTC` of CODESYS ended every host

- **Ids.** None.
- **State.** Fixed.
- **Found by** a model tester of the operator's tools.
- **How it showed.** `vplc backup` ended the primary's host, tried the next one, and ended that too.
- **Cause.** A backup took every `StartTime` of a library block for a timer's, and followed a null pointer to its `ET`. That `RTC` has none. A structure of the program's own with the names of a step's members did the same.
- **Fix.** A member counts as a moment only if it is a time. One with no elapsed time beside it is moved by the backup's clock.
- **Test.** `Restore.TheClockOfCodesysGoesOnFromWhereItWas` and `Restore.TakesNoNamesakeOfATimeForOne`.

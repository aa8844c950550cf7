# Any hole in a recording excused every early release

- **Found by** a model reviewer of the changed tests.
- **How it showed.** One unrecorded standby, at any time, or any hole in any controller's record, turned all `early_release` findings from "broken" into "not shown".
- **Cause.** The doubt was applied to the finished report, which no longer has the cycles.
- **Fix.** The checker is told beforehand in which cycles of that controller a standby may be missing from the record: from a pairing that too few hosts report on
  to the next, and after the end of a file that breaks off. Dropped events were doubted already. The owner [names its standbys](learner-passes-for-unrecorded-standby.md).
- **Test.** `Recorded.AnUnrecordedStandbyExcusesOnlyTheScansOfItsTime` and `Recorded.AHoleInAnotherControllersRecordExcusesNoEarlyRelease`.
- **Cost.** None.

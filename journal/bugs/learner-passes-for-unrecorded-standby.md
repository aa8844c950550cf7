# `verify` called a sound run broken beside a spare that does not record

- **Found by** a model tester of the fix for [any hole excusing early releases](any-hole-excuses-early-releases.md) (`verify_calls_unrecorded_spare_broken`).
- **How it showed.** The standby was paused, the unrecorded spare stood in, and the verdict was "broken", with `early_release`.
- **Cause.** The owner's record does not name its standby. Any host that reported soon after a pairing was taken for it, also the old standby, back as a learner. No owner waits for a learner.
- **Fix.** If one of the controller's hosts is not in the recording at all, any pairing may have been with it.
- **Test.** `Recorded.ALearnerDoesNotPassForTheUnrecordedStandby`.
- **Cost.** With such a host, a real early release of that controller gives "not shown", and not "broken".
- **What failed.** Counting only a host that reports on each of the six cycles after the pairing. The script still failed 3 of 3: a learner need not miss any.
- **What is left.** By reasoning, a learner can still pass for a standby whose host recorded for only a part of the run. To be exact, the owner's record would have to name its standby.
- **Open.** A model tester of this fix found that a spare which records, but never has a copy, has no events and so counts as never recorded (`idle_spare_counts_as_never_recorded`).
  The verdict is never "held" for it. Expected failure: `KnownBugRecorded.AnIdleSpareThatRecordsExcusesNoEarlyRelease`. To try next: have each host record that it is there.

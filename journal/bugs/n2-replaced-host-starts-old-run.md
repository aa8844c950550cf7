# A host replaced in a stopped plant vouched for an old run

- **Found by** a model tester that followed others' leads: `leads/stopped_replacement_starts_old_run`.
- **How it showed.** The new host and one that had missed a run started without the third, whose confirmed write was overwritten.
- **Cause.** As [N1](n1-bad-disk-restarts-old-run.md): a disk with no entry for the controller counted as a witness.
- **Fix.** No entry means a memory that is not whole. A host that loses a seat marks its entry so too.
- **Test.** `ForgetfulDisk.ItDoesNotVouchForAnOldRunWhileAHostIsLate`, `LogTest.AMemoryStaysInDoubtAfterDamageOrWhenTheSeatHasGone`.
- **Cost.** Replacing most of a controller's hosts at one standstill needs a resume.

# One bad disk and a late host started an old run

- **Found by** a model tester of the disks: `disks/one_bad_disk_restarts_old_run`.
- **How it showed.** One host missed a run, a second came back empty or damaged, and the third booted late. The first two started the run before, and overwrote a write that two copies had confirmed.
- **Cause.** A majority that knew of no later start counted as proof, even where a disk knew that it had forgotten.
- **Fix.** Each seat stores whether its memory is whole. An unasked start needs half of the seats to be so. See [the design](../whole-disks.md).
- **Test.** `ForgetfulDisk.ItDoesNotVouchForAnOldRunWhileAHostIsLate`. With the rule taken out, the `boot` family fails in 10 of 600 histories.
- **Cost.** Such a start waits for the late host. With fewer than half of the disks whole it needs `vplc resume`, even if all answer.
- **Open.** A disk that is put back, intact, to before the missed run cannot know it, so the same history still starts the old run. Its files equal those of a plant where that run never happened, so only the late host can tell. Waiting for every host at every start would close it, and one dead host would then stop the plant. The late host's state is not overwritten: it stays in its log or is set aside. `KnownBugDiskPutBack.ItVouchesForAnOldRunWhileAHostIsLate`. Next: a counter outside the data folder, such as a coupler that stores its epoch.

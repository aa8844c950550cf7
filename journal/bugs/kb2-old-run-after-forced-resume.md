# The old run after a forced resume (KB2)

- **Found by** the `revenant` family, before it was narrowed.
- **How it showed.** With one emptied disk of three the old run passed for the latest. An old copy drove couplers and confirmed writes. A failed resume ended the old run.
- **Cause.** Any seat's ignorance counted towards the owner's proof.
- **Fix.** Only whole memories count, or else the answers of all hosts. For the writes, see [N7](n7-old-run-confirms-after-forced-resume.md).
- **Test.** `ForgetfulDisk.ItDoesNotVouchForASupersededRun`, `revenant` 33 with the rule taken out, and `resume-empty-disk` and `resume-no-doubt` in `spec/runs`.
- **Cost.** With one host of three dead and another on a new disk, a rebooted coupler stays safe and writes are not confirmed, until the dead host is back or removed.
- **Open.** Three cases, each after `--force`.
  - A copy that is cut off together with its couplers goes on driving them, and answers reads and commands. It sees exactly what the last host alive sees, which must keep the line running. Only a lease would stop it, and that stops the line when two hosts of three die. `KnownBugSupersededPair`.
  - A disk that is put back to before the resume vouches for the old run. Doubting every restarted seat would close it, but then one dead host and a round of patches would leave nobody to vouch. `KnownBugDiskPutBack.ItVouchesForASupersededRun`.
  - A resume that fails after one seat has recorded it ends the old run. That seat cannot know that no majority followed. Next: let the resume's own seat vouch that it never ran, as it does for other starts. That needs the start below it to be kept too. `KnownBugFailedResume`.

# Beside a dead host, a doubted log stops writes

- **Ids.** J51
- **State.** Open.

**Fixed where a coupler answers,** by [doubting every log](../doubted-disks.md). Where none does, [no rule can tell](../one-missing-server.md#a-silent-host-and-an-old-disk) a sound log from one that has forgotten a forced resume, so it takes `trust_disks`. It is open without that, and for a new disk: `KnownBugTakeover.AControllerWhoseCouplersAreOffAnswersIfAHostDiedDuringARestart`. The rest describes release 0.5.0.

**Narrowed.** A `chown` or `chmod` after a clean stop no longer does it.

- **Found by** a model tester of the disks: `chmod_of_log_refuses_writes`.
- **How it showed.** One host of three was dead. Another was stopped, and its folder given a `chown`. The controller was `protected` with no alarm, but confirmed no write and drove no rebooted coupler.
- **Cause.** A `chown` moves the log's `ctime`, so the log [may be an old one](n1-bad-disk-restarts-old-run.md). It may then have forgotten a resume that it made with the silent host, and the owner has no proof that its run is the latest. A new or torn log is in the same place.
- **Fix.** A host that stops makes a new file, `retained.seal`. It names the log's last write, its own inode and time of birth, and the folder's `mtime`. While all three hold, the log is the latest, whatever its `ctime`.
  The host replaces the seal before its next write, so an old one that is copied back names another birth, and one that is moved back changes the folder.
- **Test.** `KnownBugTakeover.AControllerWhoseCouplersAreOffAnswersIfAHostDiedDuringARestart`.
- **Cost.** One sync of the folder at each start.
- **Not chosen.** The log's own birth, inode or generation: `cp -p` over the present log keeps all three, just as `chown` does. An extended attribute, which `cp -a` copies. The stored owner and mode, which miss a `chown` to the same owner.

## Open

- A log that is new, torn or really copied may have forgotten a resume, so the wait is right by what the disks know. After some 2 s the host has an alarm that names the silent one. Bringing that back or removing it ends the wait.
  `KnownBugCopiedLog.AWriteIsConfirmedBesideADeadHost` shows it. To try next: an owner that has been paired with that seat until just before it restarted knows more than its disk does.
- A host that crashed has left no seal: `KnownBugCopiedLog.IsNotOneWhoseModeHasChangedAfterACrash`. A seal after each write would cost each a new file and another sync.
- A `chown -R` of a folder whose parent has gained or lost a file leaves the same times as a rename and a `chown` do, so the log is doubted even after a clean stop. A model tester showed it with `x_matrix`.
  `KnownBugCopiedLog.IsNotOneWhoseModeHasChangedBesideANewFolder` has it. To trust it would start an old run from a folder that was renamed back and given its owner.

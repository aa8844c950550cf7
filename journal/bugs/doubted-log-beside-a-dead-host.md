# Beside a dead host, a doubted log stops writes

Open, as `KnownBugCopiedLog.AWriteIsConfirmedBesideADeadHost`.

- **Found by** a model tester of the disks: `chmod_of_log_refuses_writes`.
- **How it showed.** One host of three was dead. Another was stopped, and its folder given a `chown`. The controller was `protected` with no alarm, but confirmed no write and drove no rebooted coupler.
- **Cause.** A `chown` moves the log's `ctime`, so the log [may be an old one](n1-bad-disk-restarts-old-run.md). It may then have forgotten a resume that it made with the silent host, and the owner has no proof that its run is the latest. A new or torn log is in the same place.
- **Done.** After some 2 s the host has an alarm that names the silent one. Bringing that back or removing it ends the wait.
- **Why the rule stays.** `cp -p` of an old log over the present one leaves the same inode, an `mtime` that fits the stamp and a later `ctime`, just as `chown` does. To trust both would confirm writes in a run that a resume has replaced.
- **To try next.** An owner that has been paired with that seat until just before it restarted knows more than its disk does.

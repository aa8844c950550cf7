# One disk confirmed a write, and came back old (KB1)

- **Found by** the audit, with seed 9922, and a model tester of clients' histories: `history/kb1_last_host_confirms_alone_then_old_disk`.
- **How it showed.** As all hosts stopped, the last confirmed writes alone. A resume dropped them and named no disk.
- **Cause.** An owner with no standby confirmed from its own disk.
- **Fix.** With three hosts or more a write of values needs two disks, and stays out of the scans while there is no standby. The last of two hosts refuses once it is stopping. Commands, forces and deploys need one copy. A resume of a controller with two hosts names both, since no disk can tell that it was put back.
- **Test.** `TwoDisks.*`, `RunningPlant.AWriteNeedsTwoDisksAndSaysHowManyHoldIt`. Every family now demands it, and that one forgetful disk loses no write which two confirmed. Seed 9922 of the audit found no lost write with its checker unchanged.
- **Cost.** With two of three hosts down the line runs and can be stopped, but takes no new setpoint.
- **What failed.** A mark on the state of a copy that leaves cleanly would make the resume's warning rarer, but misses a partner that was killed. It was not built.

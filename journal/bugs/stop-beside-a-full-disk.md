# Beside a standby whose disk is full, a stop has no outcome

- **Ids.** core 7
- **State.** Fixed.
- **Found by** a model tester of release 0.8.0.
- **How it showed.** The machine stopped at once, but the command waited 10 s, and exited with 1. So did a start.
- **Cause.** While there was a standby, every call waited for two disks.
- **Fix.** If only one disk of the copies works, commands end by that one after 250 ms, as with no standby. [With none](commands-wait-for-a-full-disk.md) they end too.
- **Tests.** `FullDisk.AStopBesideItEndsAsWithNoStandby`.

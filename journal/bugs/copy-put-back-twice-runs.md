# A copy of the disks that is put back a second time starts the machine

- **State.** Fixed.
- **Ids.** holds 1.
- **Found by** a model tester.
- **How it showed.** All data folders were put back from a backup, which the hosts saw by their notes in etcd. After a forced resume, a write and a shutdown, the same backup was put back again. The controller then ran by itself with the old values, and no host had an alarm.
- **Cause.** A log that was put back got a new id, like a damaged one. The next note had that id, and so said nothing of any copy from before.
- **Fix.** Such a log keeps its id, and its generations go on from the note's. An empty, damaged or cloned folder still gets a new id, so that a volume which is mounted late is not disowned. A copy from before such a loss therefore still passes.
- **Tests.** `LogOfAHost.ACopyThatIsPutBackOnceMoreIsSeenAgain`.

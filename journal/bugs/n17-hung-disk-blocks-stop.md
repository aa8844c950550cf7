# A hung disk kept `vplc stop` from stopping the machine

- **Found by** a model tester of the disks: `disks/hung_disk_blocks_stop_and_drain`.
- **How it showed.** While the primary's syncs hung, the outputs stayed on.
- **Cause.** The audit log synced its folder before the change, under a lock. A `start` waited for the log's sync while it held the controller's lock, so each stop was `busy`.
- **Fix.** The audit log, the history and the drain mark are written by `os::Chore`s, which callers stop waiting for. A stop takes no lock, reads nothing first, and has its own share and its own room in the lane.
- **Test.** `OnceTest.AStopAndADrainGetPastAnAuditLogThatHangs`, `.AStopDoesNotWaitForAnEarlierStart`.
- **Cost.** Up to four more threads in a host. While the disk hangs, audit lines wait in memory, with an alarm, and the stop is answered `unknown`, since it is not saved.

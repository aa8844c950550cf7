# An old log passed for the latest if the clock was behind at the copy

- **Found by** a model tester of clocks and disks: `old_log_passes_when_clock_is_behind`.
- **How it showed.** An old `retained.log` was copied back by a machine whose clock was a year behind. With one host that had missed a run and one that was late, [the run before started](n1-bad-disk-restarts-old-run.md), without a confirmed write.
- **Cause.** Only a `ctime` later than the log's stamp counted as a copy.
- **Fix.** An earlier one does too. So does a data folder that was renamed at a time before the stamp, or one that is yet to come.
- **Test.** `IsKnownIfTheClockWasBehindAtTheCopy` and `IsKnownIfTheClockWasBehindAtARename`.
- **Cost.** A host that crashes just as its clock is set back doubts its log. A wrong clock still hides the rename of a folder further up.

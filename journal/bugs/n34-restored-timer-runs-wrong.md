# A restored timer ran from another clock

- **Found by** a model tester of the disks: `disks/restored_timer_runs_wrong`.
- **How it showed.** After a rebuild, a 4 s pulse stayed on for as long as the old plant had ever run.
- **Cause.** A timer's `StartTime` is by the controller's clock, which a backup lacks.
- **Fix.** A restore reads the clock, and sets each standard timer's start to that less its saved `ET`. That serves older backups too.
- **Test.** `ChangedProgram.HasATimerGoOnFromItsElapsedTime`.
- **Cost.** A restore takes one more scan, and a timer in a running controller is ahead by the scans between that read and the write. Times that a program took from `TIME()` itself cannot be told from other values.

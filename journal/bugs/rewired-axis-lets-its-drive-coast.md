# An axis that a deploy moves lets its old drive coast

- **Ids.** motion 14
- **State.** Fixed.
- **Found by** a model tester of motion.
- **How it showed.** The motor ran on for 126,000 counts, where a quick stop takes 8,000.
- **Cause.** An output that is no longer declared is 0, which takes the voltage away.
- **Fix.** The deploy leaves a control word of 2 there. No output is sent beyond the new program's last. If the word lies there, the primary interrupts the old axis, and holds the change until the drive's status word says that it stands. Such a deploy takes as much longer as the quick stop does.
- **Not chosen.** Keeping the area of outputs as long as it was would make a program's id depend on its past. Sending safe values beyond the last output would switch on each output whose safe value is 1.
- **Tests.** `Change.ThatMovesAnAxisGivesItsOldDriveAQuickStop`, and `tests/open/cases/rewired_axis_lets_its_last_drive_coast.py`.

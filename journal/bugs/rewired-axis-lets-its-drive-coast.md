# An axis that a deploy moves lets its old drive coast

- **Ids.** motion 14
- **State.** Open for a control word beyond the new program's last output.
- **Found by** a model tester of motion.
- **How it showed.** The motor ran on for 126,000 counts, where a quick stop takes 8,000.
- **Cause.** An output that is no longer declared is 0, which takes the voltage away.
- **Fix.** The deploy leaves a control word of 2 there. No output is sent beyond the new program's last, so if the word lies there the deploy says that the drive coasts, and asks for `--accept-loss`.
- **Tests.** `Change.ThatMovesAnAxisGivesItsOldDriveAQuickStop`.
- **Expected failure.** `tests/open/cases/rewired_axis_lets_its_last_drive_coast.py`.

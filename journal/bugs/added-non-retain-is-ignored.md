# A member that is made `NON_RETAIN` while the plant is off keeps its value

- **Ids.** values 3
- **State.** Fixed.
- **Found by** a model tester of values across changes.
- **How it showed.** The motor started by itself, with no alarm.
- **Cause.** One flag served both layouts, and went by the old one.
- **Fix.** Each side has its own. The start then asks, as for a PROGRAM's variable.
- **Tests.** `OnePlan.ADeployAStartAndARestoreGiveEqualValuesAndEqualLosses`.

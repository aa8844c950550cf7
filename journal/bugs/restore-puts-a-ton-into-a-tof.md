# A restore puts a `TON`'s state into a `TOF`

- **Ids.** leads 42, H11
- **State.** Fixed.
- **Found by** a model tester of leads.
- **How it showed.** A valve opened with its input FALSE.
- **Cause.** A backup stated no types.
- **Fix.** It states the type of each instance, and a restore asks the same function as a deploy.
- **Tests.** `OnePlan.ADeployAStartAndARestoreGiveEqualValuesAndEqualLosses`.
- **Left.** Backups of earlier releases state no types.

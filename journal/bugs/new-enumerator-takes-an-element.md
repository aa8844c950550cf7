# A new enumerator takes the element of one that is renamed or removed

- **Ids.** values 4
- **State.** Fixed.
- **Found by** a model tester of values across changes.
- **How it showed.** Cream got Water's 500, unasked. A restore did the same.
- **Cause.** A name that went was taken for a rename in place.
- **Fix.** An element whose name goes is a loss in a deploy, a start and a restore.
- **Tests.** `OnePlan.ADeployAStartAndARestoreGiveEqualValuesAndEqualLosses`.

# One reference to a constant keeps its whole array's references out of the backup

- **Ids.** values 32
- **State.** Fixed.
- **Found by** a model tester of values across changes.
- **How it showed.** The restore left the other lanes unchanged.
- **Cause.** The column was given up at the first such element.
- **Fix.** The others are written one by one.
- **Tests.** `OnePlan.OneReferenceToAConstantLeavesTheOthersInTheBackup`.

# A restore takes a list of numbers for the values of an enumeration

- **Ids.** values 15
- **State.** Fixed.
- **Found by** a model tester of values across changes.
- **How it showed.** A member that had been an `INT` of 3 came back as `Cork`.
- **Cause.** Only single values were tested, since a large backup saves enumerations as numbers.
- **Fix.** Such a backup says so, and has the numbers in its legend. Any other list of numbers does not fit an enumeration.
- **Tests.** `OnePlan.ADeployAStartAndARestoreGiveEqualValuesAndEqualLosses` and `OnePlan.ALargeListOfNumbersIsRestoredOnlyWhileTheyStandForTheSame`.

# A restore reorders an array that only shares its TYPE with another

- **Ids.** values 6
- **State.** Fixed.
- **Found by** a model tester of values across changes.
- **How it showed.** `[60, 120, 180]` came back as `[60, 180, 120]`.
- **Cause.** The enumeration that indexes an array was noted on the type.
- **Fix.** An array moves only if that variable is indexed by an enumeration, or is copied or passed whole.
- **Tests.** `OnePlan.ARestoreMovesOnlyTheArrayThatAnEnumerationChoosesFrom`.

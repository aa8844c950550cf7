# A longer string, or a restore, loses the bytes after a string's zero

- **Ids.** values 16, operator 11
- **State.** Fixed.
- **Found by** a model tester of values across changes, and one of the operator's tools.
- **How it showed.** The third byte of `'$02$00$05'` became 0, and so did an output.
- **Cause.** Both read the string as text.
- **Fix.** A deploy copies the bytes that fit. A backup has those up to the last that is not zero.
- **Tests.** `OnePlan.ADeployAStartAndARestoreGiveEqualValuesAndEqualLosses`.

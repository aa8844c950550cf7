# A Logix FBD block that is wired to itself is refused

- **Ids.** engineer 16
- **State.** Fixed.
- **Found by** a model tester of real projects.
- **How it showed.** It was refused as a loop with no mark.
- **Cause.** Only a marked wire counted as feedback.
- **Fix.** A wire from a block to itself does too.
- **Tests.** `LogixSheets.ABlockMayFeedItselfWithNoMark`.

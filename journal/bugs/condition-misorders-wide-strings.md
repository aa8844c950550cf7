# A condition misorders wide strings

- **Ids.** keeper 6
- **State.** Fixed.
- **Found by** a model tester of the operator's tools.
- **How it showed.** The condition `W > "$00FF"` stayed false for `"$0100"`, so no capture was kept.
- **Cause.** Text was compared byte by byte, and a wide character has its low byte first.
- **Fix.** Both sides get their high bytes first.
- **Tests.** `RecorderTest.AConditionComparesWideTextByItsCharacters`.

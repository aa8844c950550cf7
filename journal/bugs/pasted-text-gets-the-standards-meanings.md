# Pasted text gets the standard's meanings

- **Ids.** U19
- **State.** Fixed.
- **Found by** a model tester of programs.
- **How it showed.** `REAL_TO_INT(2.5)` gives 2 in text that gave 3 in CODESYS.
- **Cause.** Nothing in such text names its tool.
- **Fix.** The same bytes are a right program by the standard and in CODESYS, with different results, so no reader can choose, and plain text keeps the standard's meanings. The controller's `tool` states another with no edit of the file, and `vplc check` says whose meanings each program has. That covers a third tool's PLCopen XML too.
- **Test.** `Tools.OfPastedTextAreThoseThatTheControllerStates`.

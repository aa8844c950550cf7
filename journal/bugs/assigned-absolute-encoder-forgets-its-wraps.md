# An encoder that the program declares absolute forgets its wraps

- **Ids.** axes 1
- **State.** Fixed.
- **Found by** a model tester of the fixes to motion and Logix.
- **How it showed.** A rotary table was homed 72 degrees wrong after a restart, if its program assigned `AbsoluteEncoder` and the axis was not retained.
- **Cause.** [The retained wraps](absolute-encoder-forgets-its-wraps.md) were taken up only if that setting was TRUE before the first scan.
- **Fix.** A start always takes them up. An axis that is not absolute once every task has run retains none.
- **Tests.** `Encoder.KeepsItsWrapsIfTheProgramAssignsThatItIsAbsolute`.

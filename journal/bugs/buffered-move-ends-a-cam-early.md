# A buffered move ends a single cam that has not begun

- **Ids.** motion 18
- **State.** Fixed.
- **Found by** a model tester of motion.
- **How it showed.** A flying saw's move back was done before its master had reached the cam.
- **Cause.** `EndOfProfile` is TRUE before the cam's range too.
- **Fix.** The waiting order goes by an end that the master has come to from within.
- **Tests.** `Coupling.AnOrderWaitsForASingleCamThatItsMasterHasYetToReach`.

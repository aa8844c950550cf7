# A confirmed press has no edge, since the pause before it was lost

- **Ids.** history 8, history 11, scada 5, scada 6, scada 24
- **State.** Fixed.
- **Found by** a model tester, on real processes.
- **How it showed.** A slow task missed a press that followed a Stop of another button, a Stop that was kept through a halt, or a press after it had reset the button. A quick task missed a second Stop while the first was held.
- **Cause.** All buttons shared one timer, which a stop replaced. A held stop stood for the next, and the pause was not prolonged for a button that had been reset.
- **Fix.** Each press has its own phases in a list, and a button is pressed again only once its tasks have had a whole run without it. See [one order of commands](../one-order-of-commands.md).
- **Tests.** `EachTaskCountsEachOneThroughHaltsTakeoversAndADeploy`, `ASecondStopHasItsOwnEdgeWhileTheFirstIsHeld` and `ATaskInSlicesThatResetsItSeesTheNext` in `tests/sim/press_test.cpp`.

# A write of two buttons is confirmed though a stop cut one short

- **Ids.** scada 11
- **State.** Fixed.
- **Found by** a model tester, on real processes.
- **How it showed.** The answer was 200 four times, and the slow task had seen none of those presses.
- **Cause.** Only the write's first button was followed.
- **Fix.** A stop marks the write as unseen as it ends any of its presses.
- **Tests.** `AWriteIsNotConfirmedIfAStopCutsOneOfItsButtonsShort` in `tests/sim/press_test.cpp`.

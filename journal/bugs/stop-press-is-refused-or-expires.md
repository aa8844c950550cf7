# A Stop press is refused, or expires behind an earlier one

- **Ids.** scada 22, scada 26
- **State.** Fixed.
- **Found by** a model tester, on real processes.
- **How it showed.** A request with four Stop buttons stopped nothing. A panel's Stop got exception 11 while an earlier press of that button had its pause.
- **Cause.** A stop could enter only if the three places in the image had room for it at once.
- **Fix.** A stop always enters the list of presses, and is owed until its button can be pressed.
- **Tests.** `OneWriteMayHaveMoreStopsThanAViewHasRoomFor` and `AQuickTaskSeesASecondStopAtOnce` in `tests/sim/press_test.cpp`.

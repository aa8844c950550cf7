# Presses of several clients fail every deploy

- **Ids.** scada 29
- **State.** Fixed.
- **Found by** a model tester, on real processes.
- **How it showed.** With three clients that pressed a button of a slow task back to back, each deploy exited with 1.
- **Cause.** The change waited behind all presses that had come before it, and for their pauses.
- **Fix.** No press waits in the primary, and a change waits only while a button is held. It carries the pauses.
- **Tests.** `ADeployGetsBetweenPressesThatComeBackToBack` in `tests/sim/press_test.cpp`.

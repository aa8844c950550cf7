# A confirmed press for a slow task is lost in a power cut

- **Ids.** history 1, scada 16
- **State.** Fixed.
- **Found by** a model tester, on real processes.
- **How it showed.** Stop was confirmed, and a read showed the retained latch off. After a power cut the motor ran, in 18 of 36 cuts.
- **Cause.** The answer waited for the disks to have the press's first scan, before the slow task had run.
- **Fix.** The last scan of a press is saved at once too, and the answer waits for that.
- **Tests.** `WhatTheTasksMadeOfAConfirmedOneOutlastsAPowerCut` in `tests/sim/press_test.cpp`.

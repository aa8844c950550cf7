# A new period delays a slow task

- **Ids.** live 1
- **State.** Fixed.
- **Found by** a model tester of changes of period.
- **How it showed.** The only slow task had an interval of 600 ms. From a period of 200 ms to 40 ms it waited 1,080 ms, with no warning.
  With three slow tasks, from 100 ms to 10 ms, the deploy named one and "65 periods". That one waited 950 ms, and another 1,140 ms.
- **Cause.** `src/st/image/scan_count.cpp` compares rhythms in scans, and takes the scans of both programs to be equally long.
- **Fix.** A layout with slow tasks states its period, and the count is carried by the time that it stands for. One task keeps its interval. Of several, one may come late by the change in their phases, which is a few periods, and the deploy gives that figure as a time.
- **Test.** `NewPeriod.KeepsASlowTaskWaitingNoLongerThanItsIntervalOrThePlanSays`.

# A fault or a power cut leaves half a sliced run in retained values (partly open)

- **Ids.** H4
- **State.** Open.
- **Found by** a model tester of the journal's admissions.
- **How it showed.** In the simulator, 34 of 40 power cuts beside a task of 100 ms or a continuous one left a pair of counters apart.
- **Cause.** A routine save took whichever scan was due.
- **Fix.** A program with sliced runs is saved at its first scan with no run under way, 170 ms after the last save. A save in the middle of a run follows only if 340 ms have passed. Then none of the 40 was torn. Such a controller is saved up to three times as often.
- **Tests.** `RunBarrier.APowerCutFindsWholeRunsOfATaskThatRestsOftenEnough`, and `KnownBugRunBarrier.APowerCutFindsWholeRunsOfASlowerTask` for what is left.
- **Expected failure.** `tests/open/cases/fault_keeps_half_of_a_long_run.py`.
- **Left.** A fault, a cut just after a client's write, and runs that leave no scan at rest for 170 ms. [The design](../run-barrier.md#power-cuts-and-faults) says why.
- **Fix to try.** The objection to undoing a run does not hold for retained variables that no other task uses. Keep a copy of those from the start of each run, let clients' writes reach both, and have a warm restart take the copy if a run was under way. It doubles their memory, and needs the compiler, the plan of a restart and the path of writes. There was no time for it.

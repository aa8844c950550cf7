# A fault or a power cut leaves half a sliced run in retained values (partly open)

- **Ids.** H4
- **State.** Open for programs with pointers, and for a run that other tasks or clients have had a part in.
- **Found by** a model tester of the journal's admissions.
- **How it showed.** In the simulator, 34 of 40 power cuts beside a task of 100 ms or a continuous one left a pair of counters apart. A fault lost one part of 100.
- **Cause.** A routine save took whichever scan was due, and a fault undoes only its own scan.
- **Fix.** A program with sliced runs is saved at a scan with no run under way, if one comes within 340 ms. Under the rules of 0.9, each run also begins with a copy of the retained variables that only its task uses, and a restart takes that copy. [The design](../run-barrier.md#a-copy-for-each-run) has the cases in which it does not.
- **Tests.** `HalfRun.*`, `RunBarrier.APowerCutFindsWholeRuns*`, `RunBarrier.NoPowerCutUndoesAWriteInTheMiddleOfARun`, `RunBarrier.NoRestartBringsBackAPressThatARunBeganWith` and `tests/open/cases/fault_keeps_half_of_a_long_run.py`.
- **Expected failure.** `KnownBugHalfRun.ItIsUndoneInAProgramWithPointers`.
- **Fix to try.** Where a task has pointers, count every variable whose address is taken as shared. The compiler does not yet know that for members of instances.

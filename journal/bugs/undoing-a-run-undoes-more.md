# Undoing half a run also undid writes, forces and what a link had sent

- **Ids.** halves 1, halves 2, halves 3, halves 4
- **State.** Fixed. No release had it.
- **Found by** a model tester of [the copy for each run](../run-barrier.md#a-copy-for-each-run).
- **How it showed.** On real processes, in four ways:
  1. A write of 1000 was confirmed while a resume was on its way, and the variable then held 960, in 2 of 81 tries.
  2. A retained variable that was forced in the middle of a run had its old value after a power cut.
  3. A link passed a count on in the middle of a run. After a fault and a resume the count went back, and the part was in both controllers.
  4. A deploy waited for a run, which then faulted. Half of that run stayed.
- **Cause.** A resume's patches come from an image that it has read earlier, and nothing checked that the copy still counted. Only patches and presses gave a copy up. And the change was made in the scan after the fault, just before that gave the run up.
- **Fix.** A resume touches a copy's mark only if it takes values from that copy. The primary turns it away if the copy no longer counts, is about to be written, or another resume has come first. The caller then reads again. A copy that lacks a forced value or a sent one is given up. A change waits one scan after a fault in a run.
- **Cost.** A controller with links compares its sent variables with the copy in each scan that follows a slice. A run that changes one before its end is no longer undone.
- **Tests.** `RunBarrier.AResumeThatUndoesARunIsTurnedAwayOnceThatWouldUndoMore`, `WarmRestart.TouchesTheMarkOfACopyOnlyIfItUndoesARun`, `RunBarrier.NoRestartUndoesAForceInTheMiddleOfARun`, `RunBarrier.AChangeThatWaitsForARunUndoesItIfItFaults` and `tests/open/cases/resume_takes_back_what_a_link_has_sent.py`.

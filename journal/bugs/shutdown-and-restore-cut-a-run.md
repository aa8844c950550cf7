# A shutdown, a backup or a restore cuts through a sliced run

- **Ids.** motion 26, motion 32
- **State.** Fixed.
- **Found by** a model tester of motion and tasks.
- **How it showed.** After `vplc shutdown` a retained shift register had one part twice. A restore left a chart with two active steps for good.
- **Cause.** Only a deploy waited for the end of a run.
- **Fix.** All four wait at [one barrier](../run-barrier.md). A restore into a stopped controller gives the run up.
- **Tests.** `RunBarrier.EachOperationAtAnySliceFindsWholeRunsAndHoldsUpNoQuickerTask`.
- **Left.** A shutdown waits for 3 s at most. A run that an operator's stop has paused is saved as it is.

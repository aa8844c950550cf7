# Beside two event tasks a deploy never takes effect

- **Ids.** motion 9
- **State.** Fixed.
- **Found by** a model tester of motion and tasks.
- **How it showed.** The runs of two event tasks overlapped. The change was never made, and a periodic task stood still for most of the time.
- **Cause.** Event tasks were not held back, since a deploy would have dropped the event.
- **Fix.** Under the rules of 0.9 they are held, and the change carries the owed event. A second event ends the hold, so none is lost. Under the rules of 0.8 no task is held for such runs, and the deploy needs a stop.
- **Tests.** `RunBarrier.AndBesideEventTasksWhoseRunsOverlap`, `EventTasksThatCannotBeHeldStopNoOtherTask`, `EventTask.AnEventThatIsHeldBackGetsItsRunAfterTheChange` and `IsHeldBackOnlyUntilItsNextEvent`.

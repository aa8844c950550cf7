# An earlier `start` or `resume` undid a later, confirmed `stop`

- **Found by** a model tester of the fixes to calls: `earlier_start_undoes_later_stop`. No release had it.
- **How it showed.** A stop that came within a period after a start was answered "Stopped", and the machine ran from the next scan on. It took no fault.
- **Cause.** Since [a stop waits for no other call](n17-hung-disk-blocks-stop.md), it passed a start that was still reading the controller's state.
- **Fix.** Each command carries the time when it was asked for, and the primary's lane lets none end a stop that was asked for later. A resume still clears its fault, so the two end as if they had come in their order. The overtaken call's id is entered, or its retry would start the machine. Retries and relays send the call's age, so they do not make it younger, except by one message's way.
- **Test.** `RunningPlant.AStartOrResumeThatALaterStopHasOvertakenLeavesItStopped`.
- **Cost.** One comparison in a scan that has a command.

## Across a takeover

- **Found by** a model tester of that fix: `takeover_lets_earlier_start_undo_stop`. The stop was confirmed, the primary was killed, and the start's retry ran the machine.
- **Cause.** The time of the last stop is not replicated.
- **Fix.** A new primary lets no call from before its takeover end a stop, unless the call's anchor shows that nothing has changed since. A start keeps its first anchor through its retries.
- **Test.** `RunningPlant.AStartFromBeforeATakeoverEndsNoStopThatCameAfterIt`, and `...WorksIfNothingCameAfterIt`.
- **Cost.** Any change between such a start and its scan counts as a stop, and the operator is told to start again.
- **Left.** A start that got no anchor from the old primary before the stop, as when it could not reach it, still counts as the later one. The ledger would need the stop's time. Expected failure: `KnownBugRunningPlant.AStartThatReachedNoPrimaryBeforeATakeoverEndsNoLaterStop`.

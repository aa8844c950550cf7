# On loopback, the rest of a batch left after its deadline

- **State.** Fixed.
- **Ids.** stock 10
- **Found by** a model tester.
- **How it showed.** A device thread lost its CPU for 250 ms inside `sendmmsg`, and seven adapters then took that scan's outputs.
- **Cause.** The signal that empties late packets waits for the end of the call, and loopback has no filter.
- **Fix.** Where there is no filter, each frame has a call of its own. It may be the cause of [one drill's old outputs](thousands-of-adapters-overload-a-machine.md), which was not run again.
- **Tests.** `Frames.WithNoFilterNoneLeavesLateThoughItsThreadLosesItsCpuInABatch`.

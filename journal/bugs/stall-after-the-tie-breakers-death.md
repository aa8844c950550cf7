# A stall just after the tie-breaker's death trips stock devices

- **State.** Open.
- **Found by** a drill of 3,000 adapters, and then in the simulator.
- **How it showed.** With four seats, the tie-breaker died and a copy stalled for about two periods. Outputs paused for up to 7.9 periods more than the stall.
- **Cause.** The only voter is dead and not yet replaced, so a claim can win only by a dismissal, which waits three periods.
- **Fix.** None yet. Three voters mend it, but [lose more controllers](../stock-plant.md#three-witnesses).
- **Test.** `KnownBugSpareSeat.AStallJustAfterTheTieBreakerHasDiedTripsNoDevice`.

# A stall just after the tie-breaker's death trips stock devices

- **State.** Fixed.
- **Found by** a drill of 3,000 adapters, and then in the simulator.
- **How it showed.** With four seats, the tie-breaker died and a copy stalled for about two periods. Outputs paused for up to 7.9 periods more than the stall.
- **Cause.** The only voter is dead and not yet replaced, so a claim can win only by a dismissal, which waits three periods. The claim began all the same, after 1.5 periods with no echo, or at once if another controller's voter had answered that lane.
- **Fix.** Such a copy claims only once its own tie-breaker has been heard, or after 4.5 periods. A partner that has only stalled is back by then, and goes on in the same epoch. Three voters also mended it, but [lost more controllers](../stock-plant.md#three-witnesses).
- **Tests.** `SpareSeat.AStallJustAfterTheTieBreakerHasDiedTripsNoDevice` and `TwoStandbys.ACopyMayStallJustAfterTheTieBreakerHasDied`.

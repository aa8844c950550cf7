# The checker saw a standstill in a controller that had run all along

- **Found by** the simulator: `links` 75005918 and 75008542, with gaps of 171 and 179 periods.
- **Cause.** A controller with no couplers is timed by when each scan became secure. An owner that froze just after a scan said so when it woke, long after its heir had gone on.
- **Fix.** A scan counts as secure no later than the next one.
- **Test.** `LateWord.IsNoStandstillOfAControllerWithNoCouplers`.
- **What failed.** We first looked at the couplers of the other controller, since the message names the time of its worst gap.

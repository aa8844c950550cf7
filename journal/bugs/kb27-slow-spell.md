# A slow spell trips a plant with standbys, and not one without

- **Found by** full-size drills: KB27. See [overload.md](../overload.md) and [lag.md](../lag.md).
- **How it showed.** In the simulator, 42 controllers on six hosts that are 4.5 times slower for 20 periods trip about 250 couplers with two standbys, and none without. At 3.5 neither trips, and at 5 both do.
- **Cause.** Records and acknowledgements are work that a plant without standbys does not have, and claims and repeats add to it. Their shares are not measured.
- **Open.** Only pinned in the simulator.
- **To try next.** Count claims and repeats in that test. If they are few, only less work for the second standby while a lane lags can help.
- **Test.** `KnownBugDeadlines.ASlowSpellTripsNoMoreWithStandbysThanWithout`.

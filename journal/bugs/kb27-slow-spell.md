# A slow spell trips a plant with standbys, and not one without

- **Ids.** J42, overload 15
- **State.** Open. While a lane recovers, late couplers now draw a round of witness probes only in every 16th scan after the first eight (`BusyLane.AsksWitnessesSeldom*`). That is not shown to end the storm.
- **Found by** full-size drills: KB27. See [overload.md](../overload.md) and [lag.md](../lag.md).
- **How it showed.** In the simulator, 42 controllers on six hosts are slowed for 20 periods. Means of three seeds:

  | Slower by | Trips with one standby | With two | Claims with two | Datagrams with two, against 6,914 in calm |
  |---|---|---|---|---|
  | 3.5 | 0 | 0 | 0 | 6,164 |
  | 4 | 0 | 77 | 0 | 7,763 |
  | 4.5 | 33 | 317 | 1 | 7,045 |
  | 5 | 144 | 647 | 3 | 6,369 |
- **Cause.** Work, and not logic. There are next to no claims, and at most an eighth more datagrams than in calm. Each standby's records and acknowledgements take time that the lanes no longer have.
- **Tried.** While a lane lags, the second standby got only every fourth record. That gave 92, 298 and 482 trips, since it then needs fills, and 27 to 63 claims. It also takes the second standby away just when hosts are in trouble.
- **Open. No fix** but cheaper scans, or outputs that leave before a standby holds their scan. Any work that standbys add has a slowdown which a lane bears without it and not with it.
- **With room to spare it does not show.** Twelve simulated hosts on six CPUs that each lose 30% had 6,098 trips with two standbys, and 6,572 with none. They sent 2.3 times their calm datagrams.
- **A wrong guess.** The simulator's controllers have a standby even with `standbys = 0`, so the test's plant "without" had one. It now says so.
- **Test.** `KnownBugDeadlines.ASlowSpellTripsNoMoreWithTwoStandbysThanWithOne`.
- **Expected failure.** `tests/open/cases/slow_spell_trips_more_with_standbys.py`.

## The lasting storm has no test

It has one now. [Amplified storms](../amplified-storms.md) has its cause, the rule that ends it with real-time priority, and what is left. This section is the earlier search.

[Real plants](../recovery.md) on nearly full CPUs have gone on claiming and tripping. We looked for that in the simulator, with the 36 controllers on four CPUs of `tests/sim/recovery_test.cpp`.
The hosts were slowed 1.2 to 3 times, and one host, one CPU or all of them stood for five periods. Up to 2.2 times, the plant was calm again within 500 periods.
From 2.4 the trips went on, but the same plant tripped with no stall too, given 5,000 periods. So a test there would show plain overload, and none was kept.

## Checked by a second model

**It holds** for some slowdown, since a standby cannot be free. It does not show that the factor of 4 is the best that can be had.

# A deposed primary records a trip that no coupler made

- **Ids.** history 10, H20
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** Takes. One cut, which parts the primary and its first standby from the third host and the couplers. Expected. No `trip`. The third host takes over, and the coupler's longest gap is about 80 ms, with a watchdog of 400 ms. Got. The alarm "coupler c0 tripped" is in the history for good.
- **Cause.** The old primary scans on with its standby, and its inputs lapse. It counted that as an outage of every coupler, though it might be deposed.
- **Fix.** A coupler that falls silent counts only once the primary hears a majority of its voters, or the coupler says that it went safe. See [the design](../true-reports.md). The other half of H20 was [fixed before](trips-are-miscounted.md).
- **Test.** `TripsAroundATakeover.ADeposedPrimaryThatKeepsItsStandbyCountsNone`, and `tests/open/cases/history_tells_of_a_trip_that_never_was.py`.

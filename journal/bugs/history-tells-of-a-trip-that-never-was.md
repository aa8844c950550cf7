# A deposed primary records a trip that no coupler made

- **Ids.** history 10, H20
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** Takes. One cut, which parts the primary and its first standby from the third host and the couplers. Expected. No `trip`. The third host takes over, and the coupler's longest gap is about 80 ms, with a watchdog of 400 ms. Got. The alarm "coupler c0 tripped" is in the history for good.
- **Cause, traced.** The old primary scans on with its standby, and its inputs lapse. It counts that as an outage of every coupler (`src/replica/io/samples.cpp:412`), though it may be deposed.
- **Fix to try.** While `may_be_deposed` holds, keep such a count back until a coupler answers in this epoch.
- **Test.** `tests/open/cases/history_tells_of_a_trip_that_never_was.py`, as an expected failure.

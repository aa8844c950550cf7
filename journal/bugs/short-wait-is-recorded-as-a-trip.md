# A short wait for a standby is recorded as a trip

- **Ids.** takeover 10
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** It takes one stall, as in takeover 4. Expected no `trip`, since the coupler kept its outputs. Got "coupler c0 tripped".
- **Cause, read.** Any wait counts as an outage of all couplers (src/replica/io/samples.cpp:412), though this one's frames were withheld.
- **Fix to try.** Count it when a halted frame leaves, or the watchdog has passed.
- **Test.** `tests/open/cases/history_tells_of_a_trip_in_a_short_wait.py`, as an expected failure.

# A short wait for a standby is recorded as a trip

- **Ids.** takeover 10
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** It takes one stall, as in takeover 4. Expected no `trip`, since the coupler kept its outputs. Got "coupler c0 tripped".
- **Cause.** Any wait counted as an outage of all couplers, though this one's frames were withheld.
- **Fix.** A wait counts only for a coupler that then says that it is safe, or falls silent.
- **Test.** `TripsInAWait.OnlyACouplerThatWentSafeCounts`, and `tests/open/cases/history_tells_of_a_trip_in_a_short_wait.py`.

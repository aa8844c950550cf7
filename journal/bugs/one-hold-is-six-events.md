# One stop of a lost controller is six events

- **Ids.** tools 10
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** One `vplc stop` of a controller that does not run is up to six events in the history.
- **Cause.** Traced. `give_to_seats` (src/deploy/rollout/hold.cpp) calls each seat twice, each time with a new id. By reading, src/api/seat/holding.cpp:35 also records "has a hold here" if the copy runs or the hold is not saved.
- **Fix to try.** Derive the event's id from the hold's number, and record only a hold that was saved.
- **Test.** `tests/open/cases/one_hold_is_six_stops_in_the_history.py`, as an expected failure.

# A lost answer and a takeover end a station's alarms

- **Ids.** outside 7
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** It takes two faults. An alarm's receipt arrives and its answer is lost. The primary dies before a repeat of the answer gets through. Expected a station that returns after a module is exchanged. Got no further alarm, and no outputs in 30 s. The mock's module stays bad until it has had its parameters.
- **Cause.** A separate receipt ended the station's repeats. It then waited for the answer with no limit, and the successor did not know that one was owed.
- **Fix.** The controller sends only the answer, which is a receipt too. So the station repeats its alarm until some primary's answer has come. p-net's source takes a receipt from either frame. No real station was run.
- **Tests.** `tests/open/cases/takeover_ends_a_stations_alarms.py`.

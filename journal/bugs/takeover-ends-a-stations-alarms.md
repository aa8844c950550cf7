# A lost answer and a takeover end a station's alarms

- **Ids.** outside 7
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** It takes two faults. An alarm's receipt arrives and its answer is lost. The primary dies before a repeat of the answer gets through. Expected a station that returns after a module is exchanged. Got no further alarm, and no outputs in 30 s. The mock's module stays bad until it has had its parameters.
- **Cause (read in both).** The receipt ends the station's repeats (device/profinet/reports.cpp:47). The station then waits for the answer with no limit, and the successor does not know that one is owed.
- **Fix to try.** Send only the answer, which bears the receipt's number too. The station then repeats its alarm until some primary's answer has come.
- **Test.** `tests/open/cases/takeover_ends_a_stations_alarms.py`, as an expected failure.

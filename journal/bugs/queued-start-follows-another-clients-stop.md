# A start that waits behind its client's own stop follows another client's

- **Ids.** presses 2
- **State.** Fixed.
- **Found by** a model tester, on real processes. Release 0.8.0 ordered no such start at all.
- **How it showed.** SCADA sent a Stop press for a task of 1 s, and then `Run := TRUE`. Another client's `Run := FALSE` was confirmed meanwhile, and the start was made after it.
- **Cause.** The start was dated by the answer to its client's own stop, which hid any other stop before that answer.
- **Fix.** The answer to a stop says whether a later stop has come. It also gives its own mark, and the mark and age of the stop before it. So a queue can tell its own stops from others, even if they went side by side. A start keeps the date of its arrival if another's has come since. The ledger is unchanged.
- **Tests.** `test_a_start_follows_its_own_stop_but_not_another_clients`, `tests/mqtt/own_stops_test.cpp`, and `opcua/test/write.js`.

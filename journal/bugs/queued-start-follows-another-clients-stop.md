# A start that waits behind its client's own stop follows another client's

- **Ids.** presses 2
- **State.** Open. The long window is closed.
- **Found by** a model tester, on real processes. Release 0.8.0 ordered no such start at all.
- **How it showed.** SCADA sent a Stop press for a task of 1 s, and then `Run := TRUE`. Another client's `Run := FALSE` was confirmed meanwhile, and the start was made after it.
- **Cause.** The start was dated by the answer to its client's own stop, which comes only once every task has seen the press.
- **Fix.** The answer to a stop now says whether the controller's latest stop may be another, and such an answer dates nothing. What is left is another's stop that comes after the start has arrived, and before the client's own is made. That is about a period, or up to 250 ms more in a queue. To close it, the ledger would have to say whose its earlier stops were, since a session's own stops go side by side.
- **Tests.** `test_a_start_follows_its_own_stop_but_not_another_clients`, and `opcua/test/write.js`.
- **No expected-failure test.** What is left is known from reading alone, and needs three writes to meet in a certain order within one period.

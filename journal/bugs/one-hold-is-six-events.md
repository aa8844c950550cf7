# One stop of a lost controller is six events

- **Ids.** tools 10
- **State.** Fixed.
- **Found by** a model tester of release 0.8.0.
- **How it showed.** The history had one for each call of each seat.
- **Cause.** Each call had an id of its own.
- **Fix.** The event goes by the hold's number, and only a seat that has saved it records it. A hold that a host makes for a named token still has that host's event too, with the holder's name.
- **Tests.** `test_it_is_one_event` in `tests/e2e/starts/test_holds.py`.

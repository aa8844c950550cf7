# A very busy controller answers `unknown`

- **Ids.** clients 15
- **State.** Fixed.
- **Found by** a model tester of the clients.
- **How it showed.** With 750 writers and no fault, about 15% of writes got 504.
- **Cause.** Relays keep up to 512 connections, and the primary closes idle ones past 256. A write on a closed one is in doubt, and its id then grows too old.
- **Fix.** Relays' connections have 768 places of their own, and are not closed to make room. Past that, the answer itself says that its connection ends, so no write can meet the close. Those idle connections cost the primary memory, and a write beyond them costs a handshake.
- **Test.** `ARelaysConnectionEndsOnlyWithAnAnswerThatSaysSo` in `tests/api/listener_test.cpp`.

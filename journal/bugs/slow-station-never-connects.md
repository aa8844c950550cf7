# A station that needs over 10 s to get ready never connects

- **Ids.** outside 6
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** It takes plain use, with a station that needs 12 s after its parameters. Expected service. Got a new connection every 11 s, and the alarm "it has ended the connection (status 0xcf81fd06)".
- **Cause.** The request lets the station end a start-up after 10 s with no call, and vplc made none while it waited.
- **Fix.** While it waits, the controller reads the record 0xFBFF every 3 s, which exists to restart that timer. It needs no answer. Each answered call also restarts the 10 s within which the first inputs must come. This was checked against p-net's source, and run only on the mock.
- **Tests.** `tests/open/cases/slow_station_never_connects.py`.

# A station that needs over 10 s to get ready never connects

- **Ids.** outside 6
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** It takes plain use, with a station that needs 12 s after its parameters. Expected service. Got a new connection every 11 s, and the alarm "it has ended the connection (status 0xcf81fd06)".
- **Cause (read in both).** The request lets the station end a start-up after 10 s with no call (device/profinet/blocks.cpp:36). vplc makes no call while it waits. p-net restarts that timer at each read or write of the connection.
- **Fix to try.** Read the record that is meant for this, 0xFBFF, every few seconds while waiting.
- **Test.** `tests/open/cases/slow_station_never_connects.py`, as an expected failure.

# Stalls of device threads in turn trip the devices

- **Ids.** stock 15
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** It takes two stalls of 0.3 s, half a second apart: of the primary's device thread, and then of its successor's. The status said `protected` in between. It also came once with 2 s between them. Expected a second move. Got none, and both devices tripped.
- **Cause.** The first host was a suspect, but stayed the standby. Only a deaf primary could hand over to a suspect.
- **Fix.** While a device is still in service, a stalled primary hands over to a suspect too, if that has just passed a test. Its thread has then just run.
- **Tests.** `AdapterPaths.ThreadsThatStallInTurnTripNothing`, and `tests/open/cases/stalls_in_turn_trip_devices.py`.

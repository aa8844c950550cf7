# Stalls of device threads in turn trip the devices

- **Ids.** stock 15
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** It takes two stalls of 0.3 s, half a second apart: of the primary's device thread, and then of its successor's. The status said `protected` in between. It also came once with 2 s between them. Expected a second move. Got none, and both devices tripped.
- **Cause (read).** The first host is a suspect, but stays the standby. A move to a suspect is allowed for a deaf primary, and not for a stalled one (replica/devices/paths.cpp:340 and 346).
- **Fix to try.** Allow it for a stalled one too, or make the third host the standby.
- **Test.** `tests/open/cases/stalls_in_turn_trip_devices.py`, as an expected failure.

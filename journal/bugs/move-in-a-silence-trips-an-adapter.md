# A move during an adapter's silence trips it early (open)

- **Ids.** halves 5
- **State.** Open. Release 0.8.0 has it too.
- **Found by** a model tester that looked for needless trips from the repeated Forward_Open, which is not the cause.
- **How it showed.** After a takeover, an adapter with a `watchdog` of 1 s was cut off for 0.7 s. Then, 0.4 s later, all that it sent was lost for 0.7 s. The controller moved about 0.5 s into that, and the successor's first packet had the safe values, in 6 of 8 tries. With only the second silence it was 0 of 8.
- **Likely cause.** It has not been confirmed. A successor trips a device that no host has reached since it fell silent (`DeviceRecord::was_dark`). The primary hands over all the same, perhaps since it counts what the standby reached between the two silences.
- **Fix to try.** Make no voluntary move while a device in service is dark.
- **Expected failure.** `tests/open/cases/move_in_a_silence_trips_an_adapter.py`.

# A slow task missed MQTT pulses

**Since 0.8.0** a pulse is [a press](../presses.md). The code that this entry describes is gone, and `tests/mqtt/test_pulses.py` has its tests.

- **Ids.** clients3 10
- **State.** Fixed.
- **Found by** a model tester of the clients.
- **How it showed.** A task of 200 ms saw 3 of 20 pulses of a Stop button.
- **Cause.** The second write followed the first within a few scans.
- **Fix.** The primary's answer gives the longest interval of the tasks that may use the written tags, and the node waits for that long. Tasks of over 1 s do not count, and can still miss a pulse: a jog must not last that long, nor a stop wait behind it.
- **Test.** `SlowTaskTest` in `tests/mqtt/test_commands.py`.
- **Cost.** Such a pulse is longer for quick tasks too.

# An MQTT pulse is lost while the program waits for a coupler

- **Ids.** clients5 7
- **State.** Fixed.
- **Found by** a model tester of the clients and connectors.
- **How it showed.** A pulse of a Stop button came in a wait of under a second. Both parts were made, the program saw neither, and the motor came on again.
- **Cause.** A part lasts for a time, whether or not the program runs.
- **Fix.** [A press](../presses.md) is refused with an alarm while the program does not run, and the command's lasting values are still made. One that its `stop_value` declares a stop is kept until the program runs. Two earlier attempts failed: retrying the pulse held up a lasting stop behind it (fixes9 3), and refusing the whole command also refused a lasting stop in it (fixes9 4).
- **Test.** `WaitTest` and `StopInAWaitTest` in `tests/mqtt/test_pulses.py`.

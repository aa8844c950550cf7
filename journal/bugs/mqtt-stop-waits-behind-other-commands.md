# An MQTT stop waits behind other commands, or is dropped

- **Ids.** history 2, history 5, scada 17
- **State.** Fixed.
- **Found by** a model tester, on real processes.
- **How it showed.** With no standby and a heartbeat, the motor ran on for over 25 s. With no fault, a Start that waited in the controller was made after the Stop had been published.
- **Cause.** A stop joined the end of its controller's queue, was sent only after the write in flight, and could grow too old there.
- **Fix.** A stop ends the attempts of a press in flight, waits 250 ms at most, and is never too old. See [one order of commands](../one-order-of-commands.md).
- **Tests.** `WithNoStandby` in `tests/mqtt/errands_test.cpp`, and `tests/opcua/test_four_doors.py`.

# A stop drops the setpoints that wait ahead of it

- **Ids.** presses 1
- **State.** Fixed.
- **Found by** a model tester of the new order of commands, on real processes. No release had it.
- **How it showed.** SCADA sent ten setpoints as ten MQTT commands, and then a speed of 0. At a period of 100 ms, seven were dropped with an alarm. An OPC UA session lost five of eight.
- **Cause.** After 250 ms a stop dropped all that waited, since any of it could be a start. That took tags with `stop_value = "none"` too.
- **Fix.** Those are made after the stop, in their order. A tag with no `stop_value` may still be a start, so the changelog says to declare setpoints.
- **Tests.** `test_a_stop_that_passes_a_declared_setpoint_does_not_drop_it`, and `opcua/test/write.js`.

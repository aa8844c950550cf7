# An MQTT pulse stayed on if the standby died amid it

- **Ids.** clients5 3
- **State.** Fixed.
- **Found by** a model tester of the clients and connectors.
- **How it showed.** The release was refused with `has no standby`, and the motor ran on.
- **Cause.** Only stops were made without a standby.
- **Fix.** A write that only ends pulses is marked, and is made like a stop. If any later part of a command is refused, the tags that it has begun still get their last values.
- **Test.** `test_one_ends_though_the_standby_dies`.

# An MQTT pulse stayed on if the standby died amid it

**Since 0.8.0** a pulse is [a press](../presses.md). The code that this entry describes is gone, and `tests/mqtt/test_pulses.py` has its tests.

- **Ids.** clients5 3
- **State.** Fixed.
- **Found by** a model tester of the clients and connectors.
- **How it showed.** The release was refused with `has no standby`, and the motor ran on.
- **Cause.** Only stops were made without a standby.
- **Fix.** The later parts of a command that has begun are marked, and like a stop they need no standby.
- **Test.** `test_one_ends_though_the_standby_dies`.
- **What failed.** To write only the begun tags' last values started a motor without its new speed (fixes9 1), and so did writing only their zeros (fixes10 4).

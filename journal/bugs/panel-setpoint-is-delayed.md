# A panel's delayed setpoint can overwrite a later one

- **Ids.** U9
- **State.** Fixed.
- **Found by** a model that read the journal.
- **How it showed.** A setpoint that the network holds up on a connection that stays open is made after a later one.
- **Cause.** Modbus carries no time, and nothing shows that the panel has stopped waiting. The first fix went by addresses, and exempted whatever passed for part of a cycle.
- **Fix.** [One rule](../panel-conflicts.md) goes by connections alone.
- **Test.** `tests/e2e/calls/test_setpoints.py`, `PanelWrites`, `OvertakenSetpoint` and `spec/panels`.

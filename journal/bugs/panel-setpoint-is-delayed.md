# A panel's delayed setpoint can overwrite a later one

- **Ids.** U9
- **State.** Open for one panel with several connections to one host, and for repeated values. Fixed otherwise.
- **Found by** a model that read the journal.
- **How it showed.** A setpoint that the network holds up on a connection that stays open is made after a later one from another address.
- **Cause.** Modbus carries no time, and nothing shows that the panel has stopped waiting.
- **Fix.** A setpoint gets exception 6 if another address has written it since its connection's last answer, and in the last 10 s. Writes in a cycle are left out on both sides. The connection stays open, since two cyclic panels that had to connect anew would refuse each other for good. That leaves a later write which came from the same address through the same host, or where either write passes for part of a cycle.
- **Test.** `tests/e2e/calls/test_setpoints.py`. `tests/open/test_calls_and_access.py` has the same address as an expected failure.

# `protected`, though the standby gets no inputs from an adapter

- **Ids.** ioleads 16
- **State.** Fixed.
- **Found by** a model tester that followed up leads on I/O.
- **How it showed.** One host's firewall lacked UDP 2222. A drain exited with 0, and the motor stayed off.
- **Cause.** A host tests its way only with a TCP connection.
- **Fix.** The other hosts knock at the moving address on that port, and the primary answers. See [evidence-from-devices.md](../evidence-from-devices.md).
- **Test.** `NoInputs` in `tests/e2e/devices/test_firewall.py`.

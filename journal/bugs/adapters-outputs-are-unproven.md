# Nothing proves an adapter's outputs, or the age of its inputs

- **Ids.** U28
- **State.** Fixed.
- **Found by** a model's review of the journal.
- **How it showed.** The program ran on for 10 s while no outputs arrived. Inputs that were 3 s late counted as fresh.
- **Cause.** EtherNet/IP acknowledges no outputs, and its inputs carry no time.
- **Fix.** An adapter serves only once its status has turned to "run", and has an alarm if that cannot tell. Inputs that fall behind their numbers are dated by the answers to pings. [evidence-from-devices.md](../evidence-from-devices.md#an-adapters-outputs) has both, and what neither covers.
- **Test.** `NoOutputsFromTheStart` and `NoOutputs` in `tests/e2e/devices/test_firewall.py`, `test_late_inputs.py` beside it, and `EnipLag.*`.

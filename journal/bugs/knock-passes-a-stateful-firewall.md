# A stateful firewall passes the test of UDP port 2222

- **Ids.** None.
- **State.** Fixed.
- **Found by** a model tester of devices.
- **How it showed.** Both other hosts had `ct state established,related accept; udp dport 2222 drop`. The status said `protected`, and the primary's death stopped the line.
- **Cause.** The primary's answer to [a knock](../evidence-from-devices.md#a-standbys-udp-port-2222) comes from the port that was knocked at, so it counts as a reply. The mock adapter's inputs come from another port, and do not.
- **Fix.** The primary answers from the port that its adapters send from. If that is 2222, their inputs pass such a firewall too, as replies to the outputs.
- **Test.** `NoInputs` and `InputsThatPassAsAnswers` in `tests/e2e/devices/test_firewall.py`.

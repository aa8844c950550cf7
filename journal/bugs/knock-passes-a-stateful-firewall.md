# A stateful firewall passes the test of UDP port 2222

- **Ids.** None.
- **State.** Open. 0.7.0 tested nothing.
- **Found by** a model tester of devices.
- **How it showed.** Both other hosts had `ct state established,related accept; udp dport 2222 drop`. The status said `protected`, and the primary's death stopped the line.
- **Cause.** The primary's answer to [a knock](../evidence-from-devices.md#a-standbys-udp-port-2222) comes from the port that was knocked at, so it counts as a reply. The mock adapter's inputs come from another port, and do not.
- **Fix.** Untried: answer from the port that the adapter sends from. Just any other port would fail every standby behind a firewall that rightly lets in only 2222 to 2222.
- **Test.** None, since it needs a kernel that tracks connections. Put that rule into `NoInputs` in `tests/e2e/devices/test_firewall.py` to see it.

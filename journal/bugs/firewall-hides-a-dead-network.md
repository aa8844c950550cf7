# Firewall hides a dead network

- **Ids.** core 11
- **State.** Fixed.
- **Found by** a model tester of the core.
- **How it showed.** Behind a firewall that lets in only the listed ports, a dead network raises no alarm.
- **Cause.** Path tests use random ports, and their echoes came from other random ports.
- **Fix.** Hosts and fields answer a test from the port that was asked, so it passes as a reply. A machine that scans reach and tests do not is an alarm. See [the design](../unproven-answers.md).
- **Test.** `test_a_firewall_of_the_listed_ports_hides_no_path` and `test_a_firewall_that_lets_in_no_replies_is_an_alarm`.

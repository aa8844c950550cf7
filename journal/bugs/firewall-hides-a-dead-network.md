# Firewall hides a dead network

- **Ids.** core 11
- **State.** Open for the paths to a field's segments, and for a firewall that lets in no replies. Paths between hosts are fixed, so a dead switch raises its alarm.
- **Found by** a model tester of the core.
- **How it showed.** Behind a firewall that lets in only the listed ports, a dead network raises no alarm.
- **Cause.** Path tests use random ports, and their echoes came from other random ports.
- **Fix.** A host's echo now leaves from the port that was asked, so it passes as a reply. A field still answers from another port. To try: have all answers come to a lane, which hands them on.
- **Test.** `test_a_firewall_of_the_listed_ports_hides_no_path_between_hosts`, and the expected failure `test_a_firewall_of_the_listed_ports_hides_no_path`.

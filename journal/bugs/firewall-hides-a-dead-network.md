# Firewall hides a dead network

- **Ids.** core 11
- **State.** Open for a firewall that tracks no connections on those ports, and fixed for one that does.
- **Found by** a model tester of the core.
- **How it showed.** Behind a firewall that lets in only the listed ports, a dead network raises no alarm.
- **Cause.** Path tests use random ports, and their echoes came from other random ports.
- **Fix.** An echo now leaves from the port that was asked, so it passes as a reply. To try for the rest: have echoes and the answers of segments come to a lane, which hands them on.
- **Test.** `test_a_firewall_of_the_listed_ports_hides_no_path`, and the expected failure `test_a_firewall_that_tracks_nothing_hides_no_path`.

# A standby that is deaf to full packets is never passed over

- **Ids.** core 4
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** One host's port drops incoming packets of over 1,400 bytes (a wrong MTU). That host has a controller's only standby, and the records are 4 KB. The primary rightly goes on alone, but then fills that same host for ever, and never asks the third, which is free and sound. The controller stays `degraded`, refuses all writes, and does not outlive its primary. No alarm names the host. The control drops all packets to that host, and the third is the standby within a second.
- **Cause.** A fill's last fragment is short, and arrives. The learner answers `partial`, and any answer renews `silent_since_` (`replica/roles/feed.cpp:174`). Only silence makes a learner unfit (`replica/roles/recruiter.cpp:139`), and no other seat is recruited while there is a learner (`:184`).
- **Fix.** A copy that has asked for the same fragments of a fill for half a second is shunned, and loses the buffer for fills. [The decision](../full-packets.md).
- **Test.** `FullPackets.AStandbyThatGetsNoneIsPassedOver`, and `tests/open/cases/host_deaf_to_full_packets_is_never_passed_over.py`.

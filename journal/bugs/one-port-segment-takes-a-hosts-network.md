# One port segment takes a hosts network

- **Ids.** core 19
- **State.** Fixed.
- **Found by** a model tester of the core.
- **How it showed.** A `one_port` segment with a host's address takes the second network from that host.
- **Cause.** One-port machines were known by address alone.
- **Fix.** A host's machine is never among them, so it gets every datagram on both networks. Path tests ask the host there, and leave the segment out.
- **Test.** `test_a_host_keeps_both_beside_a_segment_with_one_port`.

# A primary whose port drops full packets wins against two sound standbys

- **Ids.** core 5
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** One host's port drops what it sends over 1,280 bytes. Its six controllers have two standbys each, records of 5 KB, and a segment with 1,280 bytes of outputs. In each, the primary wins the claim and goes on alone. Its frames do not arrive either, so all couplers trip and stay safe. The status blames the field ("down or cut off"). The two sound hosts never take over. If only records are too large (a limit of 1,400), the controllers instead run `degraded` for good, and take no write. It needs a record whose last fragment is short enough to pass. With other sizes a standby wins, and all is well. So it is in the control, where that port drops everything.
- **Cause (read, and it fits the sizes tried).** A standby that hears fragments keeps waiting for the rest (`replica/roles/follower.cpp`, `expect_next_scan`), so the primary claims first, and its claims are small. It does not defer, since it hears the standbys' `partial` answers. Once it has released a scan, they cannot take over. It can then fill no standby (core 4), and hands over only to one (`replica/roles/succession.cpp:17`). Tests of reach are small too, and pass (`replica/roles/reach_judge.cpp:41`).
- **Fix.** A primary gives way once both standbys have asked three times for the same fragments of its record. [The decision](../full-packets.md).
- **Test.** `FullPackets.APrimaryThatSendsNoneLeavesTheLineToItsStandbys`, and `tests/open/cases/primary_that_cannot_send_full_packets_stops_the_line.py`.

# A standby that could not reach the couplers counted as protection

- **Found by** a model tester of the operator's tools: `sigterm_beside_cut_standby_loses_controller`, `drain_trusts_standby_cut_from_couplers`, `new_host_without_io_network_takes_standbys`.
- **How it showed.** The status said `protected`. A drain hung, or dismissed the only standby that could take over, and a clean stop or one death lost the controller.
- **Cause.** Couplers answer the owner, so nothing tested a standby's path until it had to claim. The planner went by rank alone.
- **Fix.** Each follower asks a segment twice a second (`Reach`), and says in its `Ack` when none answers. An owner that does hear them counts that copy as no standby, replaces it, and offers it nothing. The host gets an alarm, and a drain that relies on it is refused.
  It is kept if it is the only copy, since it still has the state.
- **Test.** The suite `Reach`.
- **What failed.** Probes that named cycle 0 passed for the echo of a test from the run's start, and takeovers then waited 1.5 periods. Trying such a seat again only after 2 s brought protection back too late.
- **Cost.** Four datagrams a second for each standby. A cut shows after about a second. A host of release 0.4.0 is not found out. At first, nor was [one that reaches a minority](standby-that-reaches-a-minority.md).

# A primary with one standby stays behind a port that drops its full packets

- **Ids.** What is left of core 5.
- **State.** Open.
- **Found by** a model developer, in the simulator.
- **How it showed.** The primary's port drops the full packets that it sends, and the controller has one standby and records of several packets. The primary goes on alone, and can fill no other copy. With one network, no alarm names the port.
- **Cause.** One standby that lacks a record does not show which end is at fault. Once the primary has released a scan alone, it can hand over only by a fill.
- **Fix to try.** Send a fill that is stuck in short fragments. [The other cases](../full-packets.md) are mended.
- **Test.** `KnownBugFullPackets.*`, as an expected failure.

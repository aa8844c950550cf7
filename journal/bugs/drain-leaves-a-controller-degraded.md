# Drain leaves a controller degraded

- **Ids.** core 13
- **State.** Open for the degraded scans. The false answer is fixed.
- **Found by** a model tester of the core.
- **How it showed.** With large records and one standby, a drain can leave a controller degraded for seconds, and still exit with 0.
- **Cause.** A learner's records make other records late.
- **Fix.** The command now ends only once each controller has a standby: `StatusTest.ADrainIsNotOverWhileAControllerLacksItsStandby`.
- **Tried, and left out.** A learner's records waited for the others, as a second standby's do. In 16 simulated drains of ten such controllers, that saved 18 flagged outputs in one at 60 Mbit/s. At 50 Mbit/s it left one more controller degraded for good, and mended neither of the two that were. From 75 Mbit/s neither build flagged any.
  A second attempt let each lane feed only one learner with large records at a time. In 24 simulated drains it mended none, and raised one's flagged outputs from 21 to 126. Both together mended only the same drain at 60 Mbit/s.
  So learners are not the whole cause. Every drain that flagged outputs had left five or six primaries on one host, whose records alone take over three quarters of what it may send at 50 Mbit/s. At that rate such a drain also never ends, since no learner catches up. To try: count the learners and the moved primaries in the drain's forecast of the link, and refuse what cannot fit.
- **Test.** `KnownBugProtection.ADrainOnABusyLinkDegradesNoScan`.

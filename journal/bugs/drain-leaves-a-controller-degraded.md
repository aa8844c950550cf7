# Drain leaves a controller degraded

- **Ids.** core 13
- **State.** Open for the degraded scans. The false answer is fixed.
- **Found by** a model tester of the core.
- **How it showed.** With large records and one standby, a drain can leave a controller degraded for seconds, and still exit with 0.
- **Cause.** A learner's records make other records late.
- **Fix.** The command now ends only once each controller has a standby: `StatusTest.ADrainIsNotOverWhileAControllerLacksItsStandby`. To try for the scans: let a learner's records wait for the others.
- **Test.** `KnownBugProtection.ADrainOnABusyLinkDegradesNoScan`.

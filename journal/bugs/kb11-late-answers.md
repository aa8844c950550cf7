# A late echo was taken for that of the next test

- **Found by** the simulator, and reading the code: KB11. See [simulator.md](../simulator.md) and [detector.md](../detector.md).
- **How it showed.** A round trip looked half as long, so a standby could claim early.
- **Cause.** An answer names only the cycle of its probe, and two tests of the field for one scan named the same.
- **Fix.** Any eight tests in a row name different cycles, except in a controller's first 13 scans. No message changes.
- **Test.** `TestNames.AnEchoOfAnEarlierTestCannotBeTakenForThatOfTheNext`.
- **Cost.** None.
- **Not shown.** Nothing orders a segment's clocks from before and after a reboot, so the one that the scans use wins. We tried to make a scan go back to a sample from before a reboot,
  with a delayed answer and a stalled owner, and 100 seeds did not. An answer that echoed the asker's own clock would settle it.

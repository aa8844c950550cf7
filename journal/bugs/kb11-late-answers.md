# Late answers are told apart only by heuristics

- **Found by** the simulator, and reading the code: KB11. See [simulator.md](../simulator.md) and [detector.md](../detector.md).
- **Cause.** Nothing orders a segment's clocks from before and after a reboot, and two tests of the field for one scan name the same cycle.
- **Open.** Only pinned, for the echo: a late one makes a round trip look half as long, so a claim may come early. We tried to make a scan go back to a sample from before a reboot,
  with a delayed answer and a stalled owner, and 100 seeds did not.
- **Test.** `KnownBugDetector.AnEchoOfAnEarlierTestIsNotTakenForThatOfTheNext`.
- **To try next.** An answer that echoes the asker's own clock, as a trailer.

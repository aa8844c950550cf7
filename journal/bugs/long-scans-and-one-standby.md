# Long scans still cost a line in a cut

- **Ids.** core 1
- **State.** Open.
- **Found by** a model tester of the core, and the simulator.
- **How it showed.** With scans of 30% of the period, a cut from the couplers stopped lines. That case and its script [are mended](own-scan-counts-as-lag.md). With scans of 40% and random phases, one seed of six still stops a line. Of 40 seeds with random phases, three have a gap of two periods at 30%, and none at 20%.
- **Cause.** Not traced. A primary still counts the wait for its standby's own scan as lag, or as silence.
- **Fix.** To try: let an acknowledgement say how long a planned scan held it up, and always send a frame's first repeat.
- **Test.** `KnownBugBusyLane.*`, and `BusyLane.KeepsItsOnlyStandby`.
- **Wrong guesses.** Long scans seemed to cost a controller its only standby. The test's plant had put that standby into its primary's rack, so the primary rightly chose another and kept it. That test failed with scans that cost nothing, too.

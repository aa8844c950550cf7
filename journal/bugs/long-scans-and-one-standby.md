# Long scans still cost a line in a cut

- **Ids.** core 1
- **State.** Open.
- **Found by** a model tester of the core, and the simulator.
- **How it showed.** With scans of 30% of the period, a cut from the couplers stopped lines. That case and its script [are mended](own-scan-counts-as-lag.md). With scans of 40% and random phases, one seed of six still stops a line. Of 40 seeds with random phases, three have a gap of two periods at 30%, and none at 20%.
- **First cause.** A primary that hears no coupler has a standby probe them, and hands over if that one hears more. The standby's own scan held the probe up, so its report came during the primary's next scan and was dropped. Both lanes keep their phases, so that happened in every period, and the primary went on by a witness's vote for as long as the cut lasted.
- **Second cause.** After a handover the host that was cut off stayed the first standby, and so the sender of the frames, until a learner had passed a trial of 20 scans. The primary's repeat then fell behind the other long scan of its lane.
- **Fixed in part.** A report that comes a scan late counts if the primary has heard no coupler since. And a standby that says that it cannot reach the couplers sends no frames while the primary hears them. Both only choose among steps that `spec/` allows at any time, and no message changes.
- **Open.** A standby needs 300 ms to find that it is cut off, and the first probe can still wait for a scan. A takeover also puts two such scans on one lane. The trips that remain were not all traced.
- **Test.** `BusyLane.AHostThatIsCutFromTheCouplersTripsNoneAtAnyPhase`, and for the rest `KnownBugBusyLane.*`.
- **Wrong guesses.** Long scans seemed to cost a controller its only standby. The test's plant had put that standby into its primary's rack, so the primary rightly chose another and kept it. That test failed with scans that cost nothing, too.
  The cause was also thought to be a wait that counted as lag. And to give such a standby no duty at all measured the same, but it then never learns that a scan is cleared, so it watches instead.

Four hosts each ran one controller at 100 ms, and one was cut from the couplers for 3 s. Each cell has how many of 60 seeds tripped a coupler, and in brackets how many had no outputs for over ten periods.

| Scan, as a share of the period | Standbys | Before | With the late report | And no sending once the primary has blamed it | **Kept:** and no sending once it says so |
|---|---|---|---|---|---|
| 20% | 1 or 2 | 0 | 0 | 0 | 0 |
| 30% | 1 | 4 | 1 | 0 | 0 |
| 35% | 1 | 19 | 19 (1) | 0 | 0 |
| 40% | 1 | 42 (12) | 41 (9) | 33 (3) | 5 |
| 45% | 1 | 41 (14) | 41 (9) | 28 (2) | 7 |
| 30% | 2 | 4 | 0 | 0 | 0 |
| 35% | 2 | 1 | 0 | 0 | 0 |
| 40% | 2 | 24 (8) | 8 (1) | 6 | 6 |
| 45% | 2 | 23 (8) | 12 | 10 | 8 |

The checker still found a missed deadline or old inputs in 5 seeds at 30% with two standbys, as before, and in 22 and 24 at 40%, where it had found 43 and 37. None of this was tried on real processes.

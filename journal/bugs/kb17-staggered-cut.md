# A host that is cut off in two steps wins its controllers, and then stops them

- **Ids.** J28, U36
- **State.** Open.

**A limit of the design,** stated in [the manual](../../docs/faults.md#what-survives).

- **Found by** noisy histories, and a model tester: `history/kb17_kb10_staggered_cut_stops_controller`, in 18 of 20 cuts on two hosts. KB17, N89.
- **Cause.** Between the two steps one copy must win, and it releases scans that the other lacks. If that one then loses the field, the other may not go on.
- **Open.** We looked for a rule and found none, by this argument. Take hosts A and B.
  1. B dies. A must release a scan alone within two periods. The same holds with the names swapped.
  2. The two are cut from each other. To keep the bound one of them, say W, must release a scan alone, since nothing can reach the other. Couplers can tell each that the other lives, but carry no records.
  3. As 2, and W loses the field just after that release. Until then every copy has received what it did in 2, so it has done the same. The other lacks a released scan, and going on would lose it.

  Any tie-break only chooses W. Waiting to see whether W keeps the field only moves the moment, and misses the bound in 2.
- **Checked** by a second model, which did not write the argument. **It holds**, for as long as nothing but the link between the hosts carries records.
  - Steps 2 and 3 are the two histories, and step 1 is not needed. `limit-released-alone` in `spec/` reaches their common beginning: W wins, a voter applies one scan of its own, and from then on the other cannot win.
  - `no-newest-scan` lets the other go on from there, and loses that scan. The model has no time, so the bound that forces W to release rests on the argument alone.
  - It shows that *some* staggered cut stops a controller, and not that 18 of 20 must. That figure is for cuts of a host with several controllers, and one win is enough to count.
  - Records through the field would end it wholly: W would stay paired, and release nothing that the other lacks.
- **To try next.** Passing records through the field while hosts are parted. That is a new message, and work for couplers. A third host avoids most of it.
- **Seen again** [on 30 machines](../thirty-machines.md#the-partition), with two standbys in three racks: one cut of a rack, which took a quarter of a second to reach all links, stopped 83 of 9,000 couplers. That case is [fixed](uneven-cut-of-a-rack-stops-lines.md).
- **Test.** `KnownBugTakeover.AHostOfTwoThatIsCutOffInTwoStepsStopsNothing`, as an expected failure.

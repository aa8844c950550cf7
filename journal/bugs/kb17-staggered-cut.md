# A host that is cut off in two steps wins its controllers, and then stops them

- **Found by** noisy histories, and a model tester: `history/kb17_kb10_staggered_cut_stops_controller`, in 18 of 20 cuts on two hosts. KB17, N89.
- **Cause.** Between the two steps one copy must win, and it releases scans that the other lacks. If that one then loses the field, the other may not go on.
- **Open.** We looked for a rule and found none, by this argument, which no model or second reader has checked. Take hosts A and B.
  1. B dies. A must release a scan alone within two periods. The same holds with the names swapped.
  2. The two are cut from each other. To keep the bound one of them, say W, must release a scan alone, since nothing can reach the other. Couplers can tell each that the other lives, but carry no records.
  3. As 2, and W loses the field just after that release. Until then every copy has received what it did in 2, so it has done the same. The other lacks a released scan, and going on would lose it.

  Any tie-break only chooses W. Waiting to see whether W keeps the field only moves the moment, and misses the bound in 2.
- **To try next.** Passing records through the field while hosts are parted. That is a new message, and work for couplers. A third host avoids most of it.
- **Test.** `KnownBugTakeover.AHostOfTwoThatIsCutOffInTwoStepsStopsNothing`.

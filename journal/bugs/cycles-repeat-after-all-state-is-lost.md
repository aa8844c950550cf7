# Cycles begin again when a resume finds no state at all

- **Found by** the simulator: `reshape` 75010874.
- **How it showed.** Two hosts of three were drained, so a new controller only ever ran on the third. That one came back with an older disk, and the couplers lost power. After `vplc resume` they got cycle 22, having had 239.
- **Cause.** A resume works out how far the lost run can have come from its stored state, or from the couplers. Here neither was left.
- **Fix.** The other seats recorded the first run's birth, which is a date. The resume counts a cycle for each millisecond since, as the period may have been any, and a margin for each resume that its epoch shows.
  Its new birth is the old one plus 1 ns, so that a second such loss still finds the date.
- **Test.** `ForgetfulDisk.CyclesRiseThroughResumesThatFindNoState`, in place of the test of that seed.
- **Cost.** The cycle jumps far. A controller that first ran under 0.4.0 has no birth, and counts from 1970.
  If every disk is emptied and every coupler reboots, nothing is left of the plant, and the start is a first one.

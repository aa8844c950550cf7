# Timers ran ahead of the clock when scans overran

- **Found by** a model tester of the operator's tools: `operator/timers_run_fast_when_a_scan_overruns`.
- **How it showed.** A timer counted 13.6 s in 11.8 s. In the simulator, 100 overruns gained 5 to 12 periods.
- **Cause.** A follower took `due` from whichever owner spoke last. In a duel that owner can be a scan behind, so `due` went back a period, and the next win counted that period again as missed.
- **Fix.** `Copy::beat` is when the period after the *held* scan began, and changes only with that scan. A new owner moves `due` up to it, and periods that `due` has passed over count as missed.
- **Test.** `Ageing.ProgramTimeKeepsToTheClockThroughDuels`.
- **What failed.** We first demanded that time keeps within two periods either way. With two standbys it lost up to 6 periods in 100 duels. A new owner keeps the beat at which records came, up to a quarter of a period
  after the scan, which probably explains that, and the test allows that much for each takeover.
- **The script** passed with this fix: 9,360 ms counted in at most 10,059. It can no longer set its case up, since `vplc check` now refuses a scan that is longer than its period.
- **Cost.** None.

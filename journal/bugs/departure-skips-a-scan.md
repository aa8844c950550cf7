# A host's departure skipped a scan

- **Found by** a model tester of [the fix to clean stops](staggered-stop-loses-controllers.md), which caused it: `departure_skips_a_scan`.
- **How it showed.** With two standbys, `on_standby_loss = "stop"` and periods of seconds, SIGTERM to one host now and then left a gap of two periods, and couplers tripped.
- **Cause.** A departing owner dismisses one member, swaps with the other, and gives up at once. The successor has no standby until it has paired again, and puts off a scan that is due then by a whole period.
- **Fix.** If a scan is due within 300 ms, or half a period, such an owner runs it before it swaps: `Owner::depart`.
- **Test.** `StaggeredStop.ADepartureSkipsNoScanThatNeedsAStandby`. It first passed without the fix. It needs a slow network, and a period so long that no ordinary handover comes first.
- **Cost.** Such a stop takes up to about 300 ms longer, within the same limit of 1 s.
- **Limits.** A successor that needs longer than that to get a standby can still skip the scan, as the setting demands.

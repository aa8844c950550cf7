# Open: one fault can degrade a scan

- **Found by** the simulator: `deploy` 75007798, `links` 74001438 and `links` 74003607. [Its page](../../docs/simulator.md#results) says what happens in each.
- **How it shows.** A scan is released with no standby, and is flagged so. No value is wrong, and no deadline is missed.
- **Cause.** [rare-failures.md](../rare-failures.md#left) has what is known. No fix was tried.
- **Test.** `KnownBugProtection.OneFaultDegradesNoScan`, an expected failure.

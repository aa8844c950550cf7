# Open: one fault can degrade a scan

- **Ids.** J78, J82
- **State.** Open.
- **Found by** the simulator: `deploy` 75007798 and `links` 74001438. [Its page](../../docs/internals/simulator.md#results) says what happens in each.
- **How it shows.** A scan is released with no standby, and is flagged so. No value is wrong, and no deadline is missed.
- **Cause.** [rare-failures.md](../rare-failures.md#left) has what is known. In both, the copies differ at a takeover, so the scan is rightly flagged. No fix was tried.
- **Test.** `KnownBugProtection.OneFaultDegradesNoScan`, an expected failure.

## Fixed: a scan after a cut

- **Found by** the simulator: `links` 74003607.
- **Cause.** A controller with no couplers lost its owner to a cut. That one claimed, and got only its own witness's promise. After the cut the new owner met that promise and claimed again.
  With one member it never paired the heir at once, since that member is usually the reason for the claim. So it sent its last scan again as degraded.
- **Fix.** If a third seat's promise made it claim, and the member holds its scan, it pairs that at once. The model already lets an owner pair its heir at any time.
- **Test.** `Regression.AFormerPrimarysPromiseAtItsOwnWitnessDegradesNoScan`. The seed still misses its family's demand, which allows no claim at all by then. That is open, as `KnownBugProtection.NoPrimaryClaimsAgainOnceACutIsOver`.
- **Cost.** None was seen in 14,400 fresh histories.

Once in 3,000 histories of `switch`, a primary's host was back 0.3 ms after its death. Only the first standby heard it, and so waited until the second claimed too. That degraded a scan.
That was `switch` 17716 in release 0.7.0. Answers to receipts have since changed its timing, and nothing has mended it.
Of 52,000 later seeds only 44609 degrades a scan, after a freeze and a dead switch. The expected failure has that one, which was not traced.

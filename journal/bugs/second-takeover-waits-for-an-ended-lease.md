# A second takeover soon after a shorter period freezes the devices

- **Ids.** takeover 15
- **State.** Open for the first 0.4 old periods, in which a long lease may really run. It was two.
- **Found by** a model tester.
- **How it showed.** It is what stays of [a takeover that waited for an ended lease](takeover-waits-for-an-ended-lease.md). Two drains, 2 s and 4 s after a change from 3 s to 50 ms, held the outputs for 4.2 s.
- **Cause.** A copy that was filled soon after the change, or has followed another's takeover, does not know when the last long lease began. It allows for one from the last scan that it took.
- **Fix.** From level 0.9 on, a primary that knows all long leases to have ended sets the top bit of `Ledger::former_period_us`. Any copy that takes such a scan waits only for a short lease. `spec/periods` has the rule, and `periods-hasty-end` breaks without its condition.
- **Left.** A copy that takes over before that scan must wait up to 0.4 old periods in any case, and waits 1.4 if it has missed the change. Telling it the exact time needs a number, for which the ledger has no room.
- **Tests.** `NewPeriod.NorDoesOneByACopyThatHasMissedTheChange`, and `tests/open/cases/second_drain_after_a_shorter_period_freezes_a_device.py`.
- **Expected failure.** `KnownBugNewPeriod.ANewCopyThatTakesOverDuringALongLeaseWaitsOnlyForThat`.

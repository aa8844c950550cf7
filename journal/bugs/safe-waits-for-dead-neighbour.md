# An output stayed on behind a dead neighbour

- **Found by:** A model tester of the field's fixes: `safe_waits_for_dead_neighbour`. No release had it.
- **Showed as:** One request to a motor failed just after a mute unit of its gateway had been probed. The motor got `safe` 5 s later.
- **Cause:** [Spacing out the probes](dead-units-hold-up-their-gateway.md) made each wait for a quarter of the *dead* unit's `watchdog`.
- **Fix:** A unit that has missed once waits for other probes at most a quarter of its own `watchdog`. The pause after a probe goes by the quickest unit that waits.
- **Test:** `Gateway.KeepsNoQuickUnitWaitingByTheMeasureOfASlowDeadOne`.
- **Cost:** Units that die together may each cost their line two timeouts before they take turns.

# Units that die together trip a healthy neighbour

- **Open.** The neighbour's outputs go to `safe`.
- **Found by:** A model tester of the latest fixes: `field/dead_units_trip_neighbour_again`.
- **Shows as:** Six units of a serial gateway with a timeout of 50 ms lose power together. A pump beside them, with a `watchdog` of 500 ms, drops to `safe`.
- **Cause:** Since [an earlier fix](safe-waits-for-dead-neighbour.md), a unit that has missed once waits for other probes at most a quarter of its `watchdog`
  (`Line::await_probe`). For units that died together that wait ends together, so each costs the line two timeouts with hardly a pause.
- **Test:** `KnownBugGateway.IsLeftToAHealthyUnitBetweenTheFirstProbesOfUnitsThatDiedTogether`, an expected failure.
- **Considered, not built:** Spacing out those probes too. Any of the units may be alive with an output on, and would get `safe` one pause later for each
  that is ahead of it. An output that stays on is worse than one that goes safe.
- **To try next:** Between two such probes, let each healthy unit that waits have one turn, with no fixed pause. `await_turn` must then not send a probe
  whose patience has run out ahead of them.

# Several dead units kept their neighbour at its safe values

- **Found by:** A model tester of the late fixes: `dead_units_with_setup_stop_their_neighbour`.
- **Showed as:** Behind a serial gateway, four units with `setup` lost power. The fifth was absent for as long as they were off.
- **Cause:** Each dead unit paused by itself, so together they could fill the line with the gateway's timeouts.
- **Fix:** The line knows which units missed their last request. While another unit uses it, their requests go one at a time, at least 200 ms apart,
  and no closer than the last one took. A unit that has missed only once goes first, and one that answers lets the next go at once.
- **Test:** `Gateway.IsLeftToAHealthyUnitBetweenAnyTwoProbesOfDeadOnes`.
- **Cost:** With N dead units, one that is mended is noticed after up to N such pauses, or twice that with `setup`. Beside dead units, a unit that has missed
  one request gets `safe` [a little later](safe-waits-for-dead-neighbour.md).
- **Notes:** The first request to each unit that dies cannot be spaced out, since nothing tells it from a healthy one yet.

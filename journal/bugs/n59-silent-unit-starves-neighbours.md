# Silent or new units starved or tripped their neighbours behind a gateway

- **Found by:** A model tester of the devices, and one of the clients: `devices/silent_unit_takes_down_gateway_neighbour`,
  `devices/several_silent_units_trip_neighbours`, `devices/second_unit_trips_first_on_gateway`,
  `silent_unit_is_given_neighbours_answer`.
- **Showed as:** A healthy unit got no request at all, tripped again and again, or lost its connection to a newcomer. After 65,536
  requests a silent unit was given another's answer.
- **Cause:** A unit that timed out closed the shared connection. Each request of an exchange could wait anew. A lone unit had a
  connection apart from the shared one. Transaction numbers that were still awaited were used again.
- **Fix:** Every address has one `Line`. It is closed only when all its units have timed out with no answer between, or a request
  that timed out has not even been acknowledged. An exchange runs out of patience once. Awaited numbers are skipped.
- **Tests:** `Gateway.KeepsItsOneConnectionForAUnitThatOutwaitsASilentOne`, `IsConnectedAgainOnceAllItsUnitsAreSilent`,
  `CostsAnExchangeItsPatienceOnlyOnce` and `GetsNoTransactionNumberThatIsStillAwaited`.
- **Cost:** A gateway that hangs is connected again only after the longest timeout of its units.
- **Notes:** One budget of waiting for a whole exchange would have used itself up on healthy units of a serial line.

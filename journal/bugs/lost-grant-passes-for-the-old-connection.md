# A connection whose grant was lost passed for the old one

- **State.** Fixed.
- **Ids.** adapters 2
- **Found by** a model tester.
- **How it showed.** An adapter with `multicast` timed out beside a second scanner, and held its outputs. The next [call](../round-trips.md) opened a new connection, but the answer was lost. `vplc stop` then called the held outputs safe.
- **Cause.** Later calls were refused as duplicates of the new connection, which got no packet. That counted as proof of the old one.
- **Fix.** After a Forward_Open that got no "duplicate", none counts until a connection without packets would have ended. A stop may so take 12.5 s longer to be confirmed. A successor does not inherit that doubt.
- **Tests.** `RollCall.test_a_connection_whose_grant_was_lost_proves_no_safe_values`.

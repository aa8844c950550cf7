# A second scanner hid that an adapter's connection had ended

- **State.** Fixed.
- **Ids.** stock 2
- **Found by** a model tester.
- **How it showed.** An adapter with `multicast` timed out, and counted as in service for good. `vplc stop` called its held outputs safe.
- **Cause.** Inputs counted as proof that the connection was open, but multicast inputs go on for any scanner.
- **Fix.** The primary [asks the adapter](../round-trips.md) once a second, and before it calls it safe.
- **Tests.** `Overheard.test_its_inputs_do_not_pass_for_a_connection_that_has_ended`.

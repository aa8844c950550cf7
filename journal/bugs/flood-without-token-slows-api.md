# A flood of requests with no token slows the API

- **Ids.** U25
- **State.** Open for clients that share the flood's address, and for floods from many addresses.
- **Found by** a model that read the journal.
- **How it showed.** Such requests take CPU time from all others. One machine could also push every panel off the Modbus server.
- **Cause.** Handshakes and denials share one thread with all clients. The idlest Modbus connection made room, whoever had opened the rest.
- **Fix.** The Modbus server closes a connection of the address that has the most. The API takes connections out of the backlog at once, and begins two handshakes of each address in turn. A flood still costs CPU time, and delays clients that share its address.
- **Test.** `tests/e2e/calls/test_flood.py`. `test_a_machine_with_many_modbus_connections_pushes_no_other_panel_off` has the panels. `tests/open/test_floods_and_stalls.py` has the shared address as an expected failure.

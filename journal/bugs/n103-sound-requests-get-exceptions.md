# Sound reads and writes got exceptions

Found by model testers of SCADA and of leads: `scada/first_read_of_slow_controller_fails`, `leads/pipelining_panel_loses_writes`.

- **Showed:** the first read of a 5 s controller got exception 11. A panel with two requests open lost a write each second.
- **Cause:** a read waited 3 s whatever the period. A write was as old as the last time that the socket was empty.
- **Fix:** a read waits a period longer. Each request is dated by itself (`stream::Arrivals`).
- **Test:** `SlowControllerTest`, `test_a_panel_may_always_have_a_request_waiting`, `Arrivals.*`.
- **Cost:** a first read of a lost controller takes a period longer to fail.

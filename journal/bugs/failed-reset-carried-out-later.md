# A reset that had failed was carried out later

- **Found by:** A model tester of the clients: `failed_reset_starts_machine_later`.
- **Showed as:** The command timed out beside a paused or blocked field, and the press started 16 s afterwards.
- **Cause:** The field obeyed whatever was queued on its socket.
- **Fix:** An order expires after 1.5 s, before its caller gives up at 2 s.
- **Tests:** `test_a_reset_reaches_only_the_coupler_named_and_only_in_time`.
- **Cost:** None.

# A stop does not reach couplers while the program waits for a standby

- **Ids.** clients5 9
- **State.** Open.
- **Found by** a model tester of the clients and connectors.
- **How it showed.** With `on_standby_loss = "stop"` and a watchdog of 10 s, a motor stayed on after the standby died. `vplc stop` could not end that, and said so.
- **Cause.** The primary releases nothing in that wait, not even a safe frame.
- **Fix.** Not tried. Couplers could get the safe frames, if their cycles then did not count as scans that a survivor has missed. That changes the voting, so it needs the model first.
- **Test.** `tests/open/test_stop_in_a_wait.py`, as an expected failure.

# A stop does not reach couplers while the program waits for a standby

- **Ids.** clients5 9
- **State.** Fixed.
- **Found by** a model tester of the clients and connectors.
- **How it showed.** With `on_standby_loss = "stop"` and a watchdog of 10 s, a motor stayed on after the standby died. `vplc stop` could not end that, and said so.
- **Cause.** The primary releases nothing in that wait, not even a safe frame.
- **Fix.** A primary that is sealed sends the halted frames of that wait. See [safe-values-are-owed.md](../safe-values-are-owed.md).
- **Test.** `tests/e2e/calls/test_stop_in_a_wait.py`, four tests of `Halts`, and `no-halt-if-sealed` in `spec/`.

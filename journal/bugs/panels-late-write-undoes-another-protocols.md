# A panel's late write undoes a later write of another client

- **Ids.** leads 36, leads 37, A1, H1
- **State.** Fixed.
- **Found by** a model tester, on real processes.
- **How it showed.** A panel's 50 that the network held up replaced an 80 that `vplc write` had confirmed. A repeat that was held up replaced a value that another panel had just entered once more.
- **Cause.** The primary noted only panels' writes, and a repeat gave way only to a change.
- **Fix.** Every client's write is noted, and a repeat gives way to all but the third or a later write of one value in a row. See [one order of commands](../one-order-of-commands.md).
- **Tests.** `tests/replica/value_writes_test.cpp`, and `test_a_panels_late_write_undoes_no_write_by_the_api` in `tests/e2e/calls/test_presses.py`.

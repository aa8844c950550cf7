# A stall can refuse a sound start, setpoint, drain or reset

- **Ids.** J34
- **State.** Fixed.
- **Found by** a model that read the journal.
- **How it showed.** A panel's write on a new connection was dropped in 3 of 365 tries. Drains and resets failed when a host took over 600 ms to answer.
- **Cause.** Times pass between hosts in a message, and doubt counts against the write. A survey takes a slow host for silent.
- **Fix.** A drain or a reset looks four times before it takes a host for silent. A panel's host compares the clocks again, up to three times, if the answer took over 10 ms. Where that still leaves the order in doubt, refusing is the safe side.
- **Test.** `tests/e2e/calls/test_stalled_hosts.py`. `tests/e2e/calls/test_stalled_relay.py` has a panel's start.
- **What failed.** One more look, and only with half of the first one's time to spare, still refused a start in 2 of 30 runs side by side.

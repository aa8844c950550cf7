# A stall can refuse a sound start, setpoint, drain or reset

- **Ids.** J34
- **State.** Open for panels. Fixed for drains and resets.
- **Found by** a model that read the journal.
- **How it showed.** A panel's write on a new connection was dropped in 3 of 365 tries. Drains and resets failed when a host took over 600 ms to answer.
- **Cause.** Times pass between hosts in a message, and doubt counts against the write. A survey takes a slow host for silent.
- **Fix.** A drain or a reset looks four times before it takes a host for silent. A panel's write has no fix: where a stall leaves its order in doubt, refusing it is the safe side.
- **Test.** `tests/e2e/calls/test_stalled_hosts.py`. `tests/open/test_floods_and_stalls.py` has a panel's start as an expected failure.

# A panel's abandoned write undid a later one

Found by a model tester of SCADA: `scada/write_delayed_by_cut_undoes_later_write`, `scada/late_block_write_undoes_later_write`.

- **Showed:** a motor started seconds after a confirmed stop, when a cut ended. A block write went on for 8 s after its panel had left.
- **Cause:** each value was a write with a new second, and nothing looked at whether the panel was still there.
- **Fix:** one write for each controller, with one deadline, begun only while the connection is open. A connection is reset after 2 s of silence.
- **Test:** `tests/e2e/test_panel_writes.py`, the block and the connection tests.
- **Cost:** a keep-alive each second, and one that is lost makes an idle panel reconnect. A write waits 5 ms for a close. A 0.4.0 primary refuses a request of several values.
- **Besides:** falling back on single writes for a 0.4.0 primary was left out, since it would half-write a block. See `journal/late-writes-and-old-values.md`.

# A panel's abandoned write undid a later one

Found by a model tester of SCADA: `scada/write_delayed_by_cut_undoes_later_write`, `scada/late_block_write_undoes_later_write`.

- **Showed:** a motor started seconds after a confirmed stop, when a cut ended. A block write went on for 8 s after its panel had left.
- **Cause:** each value was a write with a new second, and nothing looked at whether the panel was still there.
- **Fix:** one write for each controller, with one deadline, begun only while the connection is open. A connection is reset after 2 s of silence.
- **Test:** `tests/e2e/test_panel_writes.py`, the block and the connection tests.
- **Cost:** a keep-alive each second, and one that is lost makes an idle panel reconnect (`one_lost_packet_resets_idle_panel`). A write waits 5 ms for a close. A 0.4.0 primary refuses a request of several values.
- **Besides:** falling back on single writes for a 0.4.0 primary was left out, since it would half-write a block. See `journal/late-writes-and-old-values.md`.

## Held up on a connection that stays open

- **Showed:** a panel sends "start" to host A, the network holds it for under 2 s, and the panel writes "stop" through host B. The start came last.
- **Wrong guess:** that no fix is possible, since A gets the same bytes when the panel writes "stop" through B and then sends "start" to A. It does, but exception 6 is a true answer in both cases.
- **Fix:** a request was sent after its connection's last answer, or after its handshake, whose time TCP gives. The write takes that age to the primary, whose `PanelOrder` refuses it if the same
  address has written another value to the tag since, on another connection. TCP's timestamps are of no use, since a packet that is sent again gets a new one.
- **Test:** `test_a_request_that_is_held_up_on_an_open_connection_undoes_no_later_write`, `test_a_panel_that_opens_a_connection_for_each_write_is_not_refused`, `PanelOrderTest.*`.
- **Cost:** a panel that moves to an idle connection within 5 s of writing a tag must send its first write of that tag twice.
- **Open:** the order is kept in the memory of the primary's host. If the primary changes between the two writes' arrivals, the late one is made.
  `test_nor_does_it_after_a_takeover` shows it. The ledger has no room for it. Next to try: a new primary refuses every panel's write that may be older than itself, which costs each polling panel one exception for each takeover.

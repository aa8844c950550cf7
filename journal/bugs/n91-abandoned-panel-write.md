# A panel's abandoned write undid a later one

Found by a model tester of SCADA: `scada/write_delayed_by_cut_undoes_later_write`, `scada/late_block_write_undoes_later_write`.

- **Showed:** a motor started seconds after a confirmed stop, when a cut ended. A block write went on for 8 s after its panel had left.
- **Cause:** each value was a write with a new second, and nothing looked at whether the panel was still there.
- **Fix:** one write for each controller, with one deadline, begun only while the connection is open. A connection is reset after 2 s of silence.
- **Test:** `tests/e2e/test_panel_writes.py`, the block and the connection tests.
- **Cost:** a keep-alive each second, and one that is lost makes an idle panel reconnect. A write waits 5 ms for a close. A 0.4.0 primary refuses a request of several values.
- **Besides:** falling back on single writes for a 0.4.0 primary was left out, since it would half-write a block. See `journal/late-writes-and-old-values.md`.
- **Open:** a request that is held up for under 2 s, on a connection that stays open, still undoes a later write.
  `test_a_request_that_is_held_up_on_an_open_connection_undoes_no_later_write` shows it.
- **Why no fix is possible:** take two runs. In one, a panel sends "start" to host A, the network holds it, and the panel writes "stop" through host B.
  In the other, it writes "stop" through B and then sends "start" to A. Both hosts get the same bytes at the same times, and "start" must be dropped in the
  first and made in the second. A request has no time, and its transaction number need not rise. TCP's timestamps do not help, since a packet that is sent
  again gets a new one. Quicker probes would shorten the 2 s, never to nothing, and one lost probe resets an idle panel already
  (`one_lost_packet_resets_idle_panel`, by a model tester of these fixes). Allowing a second probe would make it 3 s.

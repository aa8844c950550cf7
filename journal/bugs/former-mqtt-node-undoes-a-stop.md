# A former MQTT node undid the next node's stop

- **Ids.** clients5 4
- **State.** Fixed.
- **Found by** a model tester of the clients and connectors.
- **How it showed.** After a broker's restart, the old node wrote the last part of a long command over a later stop.
- **Cause.** It went on for up to 10 s, and the next node waits only 1 s.
- **Fix.** A node whose term ends lets the present part last, and then writes the command's last values in one scan. It logs the parts that it has skipped, unless its host is stopping.
- **Test.** `test_a_former_node_undoes_no_later_stop`.
- **Cost.** Further pulses of that command are skipped. That one write can still come late if the primary is out of the old node's reach just then.
- **What failed.** To end at once cut a Stop pulse short (fixes9 2). `test_a_node_that_is_stopped_cuts_none_short` has that.

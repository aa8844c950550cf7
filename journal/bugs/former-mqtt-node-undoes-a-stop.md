# A former MQTT node undid the next node's stop

- **Ids.** clients5 4
- **State.** Fixed.
- **Found by** a model tester of the clients and connectors.
- **How it showed.** After a broker's restart, the old node wrote the last part of a long command over a later stop.
- **Cause.** It went on for up to 10 s, and the next node waits only 1 s.
- **Fix.** A node whose term ends writes the command's last values at once, in one scan, and logs the parts that it has skipped.
- **Test.** `test_a_former_node_undoes_no_later_stop`.
- **Cost.** A slow task can miss the pulse that was under way. That one write can still come late if the primary is out of the old node's reach just then.

# A replaced edge node's write undid a later command

Found by a model tester of the clients: `replaced_node_write_undoes_later_command`.

- **Showed:** the old node's delayed write came 0.7 s after the new node's.
- **Cause:** after an `NDEATH` the new node wrote at once, while the old lease had up to a second left.
- **Fix:** a new node writes only a second after the old one's last heartbeat, and after its own first has come back.
- **Test:** `Handover.ANewNodeWritesOnlyOnceTheOldOnesLeaseIsOver`.
- **Cost:** commands wait for up to a second after a change of node.

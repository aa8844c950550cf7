# Writes landed on a tag that a deploy had withdrawn

Found by model testers of SCADA and of leads, and a model tester of the clients: `scada/outdated_host_serves_old_map`, `leads/queued_commands_outlive_writable`, `outdated_edge_node_takes_withdrawn_command`.

- **Showed:** a host that had missed a deploy served the old map, and queued commands went on after `writable` was gone.
- **Cause:** only the sender checked, by the description that it had when the request came.
- **Fix:** a write names its sender's revision, and the primary judges it (`stream::judge_write`). A host that is behind answers with exceptions, and after 3 s closes its port and leaves the broker.
- **Test:** `test_the_primary_refuses_what_only_an_older_revision_allowed`, `JudgeWrite.*`, `Lateness.*`.
- **Cost:** a Modbus write that meets a deploy may get exception 6.

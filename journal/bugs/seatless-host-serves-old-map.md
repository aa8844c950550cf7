# A host with no seat serves an outdated Modbus map

- **Ids.** clients 23, fixes9 9
- **State.** Fixed.
- **Found by** a model tester of the clients.
- **How it showed.** It was frozen through a deploy, and woke while etcd was silent. For 4.5 s it answered reads by the old map.
- **Cause.** It asks its peers for the revision only after etcd has timed out.
- **Fix.** Each line of samples for a host names its sender's revision and a digest of its map. A read is not answered from samples that came with a later revision and another map. The first digest left out the controllers' names, so a model tester could still move a register from `line.Speed` to `two.Speed` unnoticed.
- **Test.** `tests/e2e/scada/test_old_map.py`.

# Many exposed tags went stale on hosts that were short of CPU

- **State.** Fixed.
- **Found by** a model tester, with 100 controllers at 200 ms on 3 or 4 hosts, on a machine of 32 CPUs at a load of 110 to 180. No value was wrong.
- **How it showed.** With 90,000 tags, a deploy that changed one controller's period made 2 to 28 MQTT devices die for up to 2 s. With 250,000 it was 33 to 61, and once the node died too. OPC UA then had no good value for 100 s, while it went from host to host.
- **Cause.** The node sent all names again at each deploy, and the hosts looked them up again. OPC UA gave a host 3 s for its first line, however long the list was, and left a host whose stream had only just begun.
- **Fix.** A subscription keeps its streams through a deploy, and every wait grows with the list. [The journal](../many-tags.md#deploys-and-memory) has the runs.
- **Test.** `KeptStreamsTest`, and two cases of `opcua.units` about long lists.

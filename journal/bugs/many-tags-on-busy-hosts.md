# Many exposed tags go stale on hosts that are short of CPU

- **State.** Open.
- **Found by** a model tester, with 100 controllers at 200 ms on 3 or 4 hosts, on a machine of 32 CPUs at a load of 110 to 180. No value was wrong.
- **How it showed, by MQTT.** Each deploy changed one controller's period and no tag. With 90,000 tags, 2 to 28 devices died and were born again within 2 s. Before the limit was raised, 37 to 66 did.
  With 250,000 tags it was 33 to 61, and once the node died too, and SCADA had only 20 devices 3 s after the deploy.
- **How it showed, by OPC UA.** With 250,000 tags and 11.6 MB of names, the first good value came after 42 and 65 s. In the first run a written tag then had no good value for 100 s, while the server went from host to host.
- **Memory.** With 250,000 tags of 45 characters and MQTT, four hosts peaked at 270 to 330 MB. After an HTTP stream of all tags, the death of a node and three deploys, that was 310 to 560 MB.
- **Cause,** by the code. `Subscription::Merger::follow` keeps its streams through a revision only for a client, so the node sends all names again at each deploy, and the hosts look them up again. That took 1 to 4 s of each host's CPU with the rest of the deploy, and a device is stale after 2.3 s.
  `Feed.lines` gives a host 3 s for its first line, however long the list is. A host that was given up still builds the stream, and refuses the next meanwhile.
- **No expected-failure test.** The outcome depends on the machine's load. Neither case was tried on an idle machine.
- **To try next.** Keep the node's streams if their orders are alike, and let the wait for a first line grow with the list, as `Merger::tend` does for a client.

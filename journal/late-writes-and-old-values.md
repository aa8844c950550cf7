# Late writes and old values

Panels and SCADA systems have no token, no id for a write and no clock that hosts can use. These choices follow from that. Each bug has its file in `bugs/`.

| Question | Chosen | Not chosen |
|---|---|---|
| How old is a Modbus request? | Younger than the last look at the socket that did not find its first byte | The kernel's stamps, which take the newer time when it joins packets, and follow the calendar |
| And one that a cut held up? | The connection does not outlive 2 s of silence, and no write is begun after the panel's close | Looking for the close alone. A panel need not close, and the close may come a round trip later |
| Who judges `writable`? | The primary, by the revision that the sender names | A digest of the map, which cannot say which side is out of date |
| Does the broker keep up? | An `UNSUBSCRIBE` behind the data, at most four a second. Its answer shows that all before it was read | A small send buffer alone. The broker's receive buffer holds seconds too, and Sparkplug forbids QoS 1 for data |
| Is the node's own connection alive? | Its TCP state. The node withholds heartbeats while that is stuck | Heartbeats on that connection. They would queue behind a large birth, and each node would be replaced before it was born |
| Was a command retained? | MQTT 5's "retain as published" | Subscribing again after each command, to see whether it comes back. A second command overwrites the evidence |

A Modbus request that is held up for under 2 s on a connection that stays open cannot be told from a new one: the bytes are the same.

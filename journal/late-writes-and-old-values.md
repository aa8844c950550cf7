# Late writes and old values

Panels and SCADA systems have no token, no id for a write and no clock that hosts can use. These choices follow from that. Each bug has its file in `bugs/`.

| Question | Chosen | Not chosen |
|---|---|---|
| How old is a Modbus request? | Younger than the last look at the socket that did not find its first byte | The kernel's stamps, which take the newer time when it joins packets, and follow the calendar |
| And one that a cut held up? | The connection does not outlive 2 s of silence, and no write is begun after the panel's close | Looking for the close alone. A panel need not close, and the close may come a round trip later |
| Who judges `writable`? | The primary, by the revision that the sender names | A digest of the map, which cannot say which side is out of date |
| Does the broker keep up? | An `UNSUBSCRIBE` behind the data, at most four a second. Its answer shows that all before it was read | A small send buffer alone. The broker's receive buffer holds seconds too, and Sparkplug forbids QoS 1 for data |
| Is the node's own connection alive? | Its TCP state. The node withholds heartbeats while that is stuck | Heartbeats on that connection. They would queue behind a large birth, and each node would be replaced before it was born |
| Was a command retained? | MQTT 5's "retain as published". With 3.1.1, subscribing again after each command, to see whether it comes back | Refusing brokers that have only 3.1.1 |

## Checked against the texts

| Use | What the text says | Result |
|---|---|---|
| `UNSUBSCRIBE` of a topic that was never subscribed | Both versions demand an answer all the same (MQTT-3.10.4-5 of 3.1.1) | Sound. It shows that the broker has read the data, not that SCADA has |
| The fallback | libmosquitto's `handle_connack.c` reports an old broker's refusal as a failure, which is what begins it | Sound. Any failed handshake begins it, so a broker of version 5 may be spoken to in 3.1.1. Retained commands are refused there too |
| `DISCONNECT` with version 5 | Sparkplug 3 demands the reason "with will message" (`payloads-ndeath-will-message-publisher-disconnect-mqtt50`) | Was wrong: `bugs/mqtt5-disconnect-without-will.md` |

# Standbys that hear an adapter

An adapter sent its inputs to the primary alone. From that host's death until its successor had drawn the address, about 1.4 periods, nobody read them, so [a latched pulse could be lost](bugs/takeover-loses-a-devices-pulse.md). The program was told, and no more.

## The design

With `multicast = true` the adapter sends to a group, and every host of the controller joins it.

- Each scan already replicated the sequence number of the last packet that it had. So a standby only keeps the packets of the last `watchdog`, and as a successor reads on from that number. It counts no edges and has no state to agree on.
- If the first packet that it reads is the next or the one after, nothing is lost. Otherwise the program is told, as before. The old primary's word of its last edges is ignored for such an adapter, or a drain would count them twice.
- The group takes the place of the host's own address in the 40 bytes that a driver hands on, since the ledger has no room.
- The primary names the groups in each test of the paths, and begins one when a group changes. A seat that has heard nothing for `watchdog` fails that test, so it is no standby.

| Option | Why not |
|---|---|
| The standby counts edges, and subtracts those of each scan | Two counts of one stream differ by each lost packet, and then a pulse is counted twice or never |
| Seats learn the group from the ledger | The third host holds no ledger. And a former standby would go on listening to an old group, and seem deaf for good |
| A listen-only connection for each standby | It takes two more of an adapter's few connections, and heartbeats from each host. A listener's connection ends with the owner's anyway |
| Hearing replaces the test by TCP | It shows only one direction. It would not have cured [the storms](stock-plant.md) either, which came from the primary's own doubts |

## Why it is not the default

The first plan was to turn it on for every adapter with a `latch`, and to fall back to unicast if no inputs come. But a switch that snoops IGMP in a network with no querier passes a group for some minutes and then drops it. No test at the start shows that, and a line that ran under 0.7.0 would trip. A switch that does not snoop floods every port.
A lost pulse is at least told. So the engineer states it.

It also costs each of the other hosts a packet for each of the adapter's, though they wake only ten times a second to read them.

## Checks

`test_overheard.py` sends a pulse of two packets while the primary is frozen, and more during a drain, and counts each once.
OpENer took the multicast connection and kept it through 100 deaths at 50 ms, and no takeover set status bit 4. Its machine needed a route for 224.0.0.0/4. Without one no inputs came, and the alarm said so.

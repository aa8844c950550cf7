# A host whose name has no address

Release 0.3.0 refused the whole description, so one retired name stopped every command and restart, and the deploy that would have
removed it. Such a host now keeps its seats and counts as down.

| What stands for its address | Why not |
|---|---|
| No address at all, as for an empty seat | A start does not wait for the disk of an empty seat, and this host's disk may be the newest |
| An invented address | Datagrams and tokens would go to whatever answers there, or to the gateway |
| The last address, kept on disk | It may since belong to another machine, and a fresh machine has none |
| **Address 0 with its port, to which nothing is sent** | Chosen. Linux takes 0 for this machine, so lanes, clients and the doctor each test for it |

A process keeps an address that it has had, so a failed name server parts no running hosts. Hosts ask again for the others every
second, on a thread apart from the one that fetches revisions, because a look-up can block for many seconds. A deploy compares a digest
of each controller's hosts and their addresses. A side that lacks an address gives an empty digest, which matches any.

Segments and Modbus devices follow the same rule. A map of couplers is compared in many places, and a difference makes a host give up its copy. So
an address keeps its name, and two are equal by name while either lacks its number. The seat then takes the number with an offer, and keeps running.
A device's own thread looks its name up. A field cannot listen at a name with no address, so it leaves that controller out and tries again every second.

Hosts also ask again for eight of the other hosts' names each second, and follow one that has moved. A host's own name, and those of segments, still need a restart: sockets are bound to them.

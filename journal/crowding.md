# A full network gets less work, not more

## The problem

With cables that pass four times a calm plant's packets, one outage or death made [lines trip without end](bugs/full-network-keeps-a-large-plant-down.md).
A queue of 30 ms on each cable makes a round trip longer than a primary's patience with a learner. So it dropped the learner, surveyed the seats, and filled another from nothing.
Late scans left their rounds, so each record and acknowledgement took a datagram of its own. Both kept the queues full.

The simulator now has a limit of packets for each cable. `tests/sim/narrow_network_test.cpp` has 3 or 6 hosts, ten controllers at 100 ms for each, and three times the calm packets.

## What was tried

Each row adds to the one above. The figures are for three hosts, 3 s after an outage of 2 s. A calm host sends 230 packets a second, and a cable passes 690.

| Design | Packets a second | Trips a second |
|---|---|---|
| Messages that no output waits for share datagrams | 1,060 | 34 |
| After a late answer, recruits and questions are rationed too | 770 | 15 |
| And then records and acknowledgements share datagrams too | 470 | 0 |

- Sharing alone was our first guess, and ended no storm. Fills are full datagrams, and the same ones were sent again and again.
- A ration twenty times smaller ended the storm without the third step, but gave a lane less than one recruit a second.
- With the third step, six hosts still fell back into a storm when their controllers all moved home at once. So such moves are now rationed at all times.
- A ration that allowed a burst of two periods' worth gave 44 to 99 trips after a death or a start of six hosts. With no burst it gave 1 to 40.

## The design

1. **Errands** are surveys, reports, greetings and what passes between a primary and a learner. A lane may send 16 datagrams of nothing but errands at once, and about seven in each period. Beyond that they wait for the next datagram to their peer, for at most 15% of a period or 15 ms.
2. **A late answer** from another host, which no stall explains, makes the lane take the network for crowded for 30 periods. Then all its datagrams to hosts are charged and held in that way, except those with a step of a claim. Frames to couplers are never held. Each seat earns the lane one recruit in 30 periods and one question in 10, and a learner has two more periods to answer.
3. A lane with fewer than eight seats is left alone. So are [a line that waits for a standby, and the copies of a host that is leaving](bugs/ration-stops-lines-that-need-a-standby.md).

In 30 runs of an outage, a death, a return, a cut and a start, the last trip came within a second of the fault's end. All controllers had their standbys again within 9 s.

## Costs

- No format changes, and a calm lane holds nothing back. Each message costs two more tests of a bit.
- A fault on a network that has just been late takes some seconds to be made good, where it took a fraction of one.
- Primaries move back to a host that has returned over about 20 periods more.
- A stall alone does not count as crowding. Holding records back at 2 ms would bring them close to the suspicion. So storms that are made of stalls are as they were.
- Knocks, the history and the API's connections are not charged.

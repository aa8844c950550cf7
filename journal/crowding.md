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

## Repairs take turns

The design above ended the storms, but a death still tripped lines for a second. We had blamed the claims. The trace showed otherwise: the ten takeovers were over in a millisecond, with 20 packets.
What filled the queue was the repair that followed, for which no output waits. Each of 20 controllers voted a standby out, surveyed five seats and filled a copy, at about 25 packets each. A lane learns that it is crowded only from the losses, which is too late.

The figures are trips in 24 simulated deaths at three times the calm packets, on 3 and on 6 hosts. Each row adds to the one above.

| Design | 3 hosts | 6 hosts |
|---|--:|--:|
| Before | 247 | 281 |
| Three repairs a period, and no record is ever held. Not kept | 771 | 67,226 |
| One a period, paced fills, and only late scans wait for each other. Not kept | 0 | 2 |
| Records are held in a crowd as before, and recruits take turns too | 0 | 3 |
| Turns go by a lane's usual seats, and not by all | 0 | 0 |

- **Holding records and acknowledgements is what ends a storm.** Without it, plants with one standby tripped for as long as we watched. So it stays, and [its harm is mended](bugs/held-record-delays-the-outputs.md).
- With one standby, 12 deaths on six hosts gave 390 trips before, and none now.
- The reference plant's 150 controllers at 100 ms, on 30 hosts, had 1,556 trips in six deaths. Now about one death in twelve trips a line. Those cables pass 550 packets a second, and queue 16.

The rules that replace the ration of recruits:

1. Each usual seat earns its lane a turn in 30 periods. A turn covers one controller's vote, search and recruit, or one move. None begins for a period after a takeover.
2. A fill in a turn sends 16 fragments a period, or more if it would take over four periods.
3. Errands to a peer that has not answered the last ones wait for the next datagram, whatever the budget. Most went to the dead host.
4. Searches that last share their datagrams, a slow lane's tests of reach come in five batches instead of one, and short scans stay in their round during a claim.
5. A controller that has lost both its standbys waits for no turn, unless the lane is crowded. Nor does one whose lane has just stalled, and it asks no trial of its learner. With turns, a death in a storm of stalls took over 300 ms to repair in 3 of 12 runs. It now does in 1 of 20, and did in 2 of 20 before.

**Costs.** At 100 ms, ten controllers have their second standby after 1.2 s, where it took 0.3 s. A first standby [has turns of its own](bugs/first-standby-waits-for-turns.md). At 2 ms it is some tens of milliseconds.
Starts now leave rounds whole, which showed that a primary covers too soon for a standby that is only slow. A quarter of the lane's lag is now added to that wait, so a standby's death in a slow spell costs up to an eighth of a period more.

**A rack's death needs more room,** since each survivor then sends three times the calm packets. With 300 simulated hosts and 2,100 controllers at 200 ms, cables that pass five times the calm packets gave 1,390 trips before, and none now. All had both standbys again after 2.2 s. On 30 hosts, four times gave trips in one run of two, and three times a storm. The real machines of [the run with 300 hosts](three-hundred-hosts.md#on-several-machines) passed about seven times. The simulator has no history and no connections.

**At twice the calm packets a death still trips lines,** in 3 of 12 runs on three hosts and in all on six. On six, one survivor sends twice its frames, which alone is most of such a cable.

# What the lanes of a stock plant do, and the probes that they need not send

## The problem

With 3,000 adapters on ten hosts, the lanes took seven cores. They spin, so most of that is waiting: their work was 71 µs for a 2 ms scan and 106 at 10 ms, or 3.4 cores, in one run that others disturbed.
But a scan with one standby sent 5.0 datagrams at 2 ms, 7.5 at 10 ms and 9.9 at 100 ms. A record, its acknowledgement, a frame and its answer are four.

Counting the kinds of message in each datagram showed why. A controller whose couplers are silent probes the witnesses on all its seats, every 10 ms. One that has no couplers did so for ever.
The probes of the standbys ride on the records. Those of the primary's own seat and of the tie-breaker were four datagrams of their own.

## Options

| Option | Against |
|---|---|
| Probe the seats that do not vote less often | After a rack's death, a dead seat could be chosen as the next witness |
| Deliver a lane's datagrams to itself without the kernel | It saves half as many, and none on the network |
| Never probe a voter or the own seat | With 15% loss, takeovers rose by a quarter. The answer to a probe often stands in for that to a frame |
| **The same, but only after 100 rounds with no miss and no repeat** | |

## What it gains

Six hosts ran 18 controllers with two standbys and four adapters each, at stretch 5, on four busy CPUs where lanes sleep. The two builds ran at the same time, three times, for 10 s.

| For a scan at 10 ms | Before | After |
|---|---|---|
| Datagrams | 9.69, 9.65, 9.72 | 7.76, 7.71, 7.76 |
| µs in the kernel | 365, 331, 392 | 354, 321, 368 |
| µs of own code | 143, 121, 146 | 138, 117, 141 |

**That is a fifth of the datagrams, and only 4% of the time.** I had guessed 15%. A sleeping lane's cost is its waking, which was half of its profile in this virtual machine, and a datagram to itself wakes nobody.

It costs nothing that the simulator shows. Each cell is 200 histories at 10 ms with two standbys, and those with one standby agree.

| | Before | After |
|---|---|---|
| From the tie-breaker's death until it is replaced, mean and longest, in ms | 64.3, 70 | 64.6, 70 |
| The longest gap at the primary's death, in periods | 1.92 | 1.92 |
| Takeovers in 5 s of 1%, 5% and 15% loss | 0, 42, 1,120 | 1, 28, 1,083 |

# Fitting the reference plant on one machine

## The problem

Commit 874a7eb ran a 4-host plant within two periods (1.60 at 2 ms). At full size it never finished a
drill: three tries, 27 cores busy, cut off after 55 s. We had planned on about 15 cores.

Three measurements on the 32-core VM explained it:

| What | Result |
|---|---|
| Passing a cache line between two CPUs | 250 ns for 27 of 31 pairs, 55 ns for the rest |
| A 600-byte datagram to oneself, sent and received | 5 µs. Between CPUs, the field spent about 14 µs on a frame and its answer |
| Sleeping and waking | About 40% of a host's CPU. Sleeping hosts took 9.4 cores for a third of the load |

Timed inside the loops at full load, the 2 ms lanes work for 6 to 7.5 cores, the 10 ms lanes for 3, the
100 ms lanes for 1 and the field for 2.5. The checker needs 5.5.

**The baseline is commit 260e838**, the first that completes a full-size drill. Three 8 s runs with one
kill gave longest gaps of 2.60, 5.24 and 2.22 periods, with 38, 1,458 and 112 trips. Its checker could
not keep up, and reported its own dropped events as wrong outputs in two of them.

## Polling against sleeping

| Option | Result |
|---|---|
| All lanes sleep, real-time priority | Does not start at full load |
| Only the 10 ms lanes sleep | They take 4 to 6 cores where spinning works for 3, and starve the checker |
| Spin at real-time priority | Linux stops every such thread for 50 ms in each second. Gaps of 563 periods |
| The same, all resting together for 13% of the time | Still 45 ms stalls each second. Gaps of 197 to 580 periods |
| Spin at nice −20, yielding, two or three hosts to a CPU | Chosen |
| The field polls each socket instead of using epoll | 4.7 cores of work against 2.8 |

A wrong guess: that the fair scheduler would punish a spinning lane for each long scan. A test with three
threads showed a busy one waiting at most 0.25 ms, because a yield gives up the rest of a slice.

The price of ordinary priority is that any other task can take a spinning CPU for 3 to 13 ms.

## Overload fed itself

A short stall of the field drew three repeats of every frame, and claims, each with two answers. That
kept the field behind for good: gaps of 1,370 and 9,194 periods. Three changes cut the worst to tens of
periods. A segment does not answer what is too old or has crossed its answer. Repeats are held to a
sixth of the needed traffic. A field thread with a backlog serves its sockets evenly, where it had
favoured those whose watchdogs were near.

## Sharing out the CPUs, at first

Full load, as CPUs for the field, the 2 ms lanes and the 10 ms lanes. The checker has the rest. Each
cell is one run. Runs in different rows were often on different physical machines, whose noise varies
more than the rows do.

| CPUs | Trips in 8 s | Trips in 15 s | Trips in 120 s with 20 kills |
|---|---|---|---|
| 5, 10, 5 | 61, 42,707, 3 | | |
| 5, 12, 5 | 142, 76, 41 | | |
| 6, 12, 5 | | | 291,346, 77,941, and one run that lost a controller at its fourth kill |
| 5, 15, 4 | 5,951, 0, 13 | | Collapsed: 2 million, after four kills |
| 5, 15, 5 | 3, 6,475, 0 | 10,065, 2,563 | |
| 6, 15, 5 | | 291, 769 | 4,160, 7,006, 10,812, 3,241 |

The last row had the fewest trips, but left the checker six CPUs, and the rings overflowed. With 6, 12, 5,
commit 1147565 gave 77,941 to 291,346 trips in 120 s, and one run lost a controller. We blamed the machine.
[Most of it was our own doing](overload.md).

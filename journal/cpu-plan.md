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

## Only the CPUs that the load needs

The plan had floors: half of the machine for the fastest lanes, a fifth for the next and an eighth for the field. It also had costs of its own,
beside those of `vplc check`. Now `plant/costs` is the one model. Each kind of work has a load that is comfortable and one at which it fails,
and gets the fewest CPUs that keep its fullest one comfortable. In a shortage, CPUs are taken from the kind that is then furthest from failing.

Plans are CPUs for the 2 ms lanes, the 10 ms lanes and the field. With 0, those lanes sleep. Each row is one run of 6 s, before lanes ran in rounds.
*Slowed* is all hosts at half speed for 30 ms in every 400.

| Load | Standbys | Plan | Overhead at 2 ms, µs | Gaps over 1.2 periods, per million | Trips | Trips when slowed |
|---|---|---|---|---|---|---|
| 0.25 | 2 | 15, 0, 4 | 88 | 37 | 0 | |
| 0.25 | 2 | 6, 3, 3 | 76 | 175 | 0 | 414 |
| 0.25 | 2 | 5, 3, 2 | 86 | 402 | 7 | 4,547 |
| 1 | 0 | 15, 5, 6 | | | | 4,493 |
| 1 | 0 | 8, 4, 7 | | | | 8,497 |
| 1 | 1 | 15, 5, 6 | 45 to 49 | 194 to 1,004 | 0, 0, 74 | |
| 1 | 1 | 10, 4, 4 | 42 | 1,302 | 0 | |
| 1 | 2 | 15, 5, 6 | 63 | 324 | 0 | 57,950 |
| 1.5 | 1 | 15, 6, 5 | 51 | | 250,318: the field fell behind | |
| 1.5 | 1 | 15, 5, 7, under `perf` | 44 | 3,122 | 353,796, nearly all at 10 ms | |
| 1.5 | 1 | 10, 6, 9 | 64, 66 | | About 2 million at 2 ms, twice | |
| 1.5 | 2 | 15, 5, 6 and 15, 6, 6 | | | No report within 28 s | |

The model's constants come from these later runs, with lanes that run in rounds. Four more, at 1 to 1.5 times the load, gave no report
while other tenants took a third of the machine.

| Load | Standbys | Plan | Program and overhead at 2 ms, µs | At 10 ms | Trips |
|---|---|---|---|---|---|
| 0.25 | 2 | 10, 3, 3 | 20 + 59 | 62 + 82 | 0, and 0 when slowed |
| 0.25 | 2 | 8, 3, 3 | 19 + 60 | 62 + 85 | 0 |
| 0.5, on 16 CPUs | 2 | 6, 3, 4 | 24 + 49 | 59 + 61 | 0 |
| 1, slowed | 2 | 15, 5, 6 | 26 + 54 | 59 + 75 | 19,673 |
| 1, slowed | 0 | 10, 4, 9 | 27 + 23 | 59 + 33 | 9,686 |
| 1.5 | 2 | 15, 6, 6 | | | No report within 28 s |
| 0.33, one coupler to a datagram | 2 | 15, 3, 9 | 24 + 232 | 61 + 320 | 182,339 |

By the model, the reference load with two standbys is about 15 CPUs of work, so it cannot run on 16, and 1.5 times is about 22 of the 29 that a drill has.

With those constants, one fault-free run of 6 s each:

| Load | Standbys | Plan | Overhead by period, µs | Longest gap at 2 ms | Trips |
|---|---|---|---|---|---|
| 1 | 2 | 15, 5, 6 | 42, 65, 512 | 2.4 | 78 |
| 1.25 | 2 | 15, 5, 6 | 45, 67, 477 | 9.2 | 666 |
| 1.5 | 1 | 15, 5, 7 | 35, 49, 285 | 3.4 | 259 |
| 1.5 | 2 | 15, 5, 6 | | | No report within 28 s |

The third run took 30 s in all, against 15 for the first, so the fourth may only have been slow to start. The cause was not looked for.

### The model, fitted again

With one coupler to a datagram, 15% of the load on 16 CPUs got three CPUs for its 2 ms lanes, which were full, and seven for the field, which was idle half
of the time. The model had a frame and its answer at 5.2 µs for the hosts and 15 for the field. [Measured](cold-lines.md), they cost the hosts 7.5 µs, and the field 7 with
one coupler and 9.5 with eight. It also still gave each record a datagram of its own, and each answer to two copies. With the new constants that plant got five and five:
its longest gap went from 8.46 periods to 1.99, in one run each. A quarter of the load on those 16 CPUs did not start before, and now starts but does not hold.

### Wrong guesses

- **That fewer spinning CPUs would be better in itself**, since bare threads stall less on fewer. In no pair of plans above was it. Room for a slow
  moment counts for more, so the fastest lanes are planned to be 30% busy, and a quarter of the load still spins on 14.
- **That a scan costs the same at any load.** A lane cost about 40 µs a period whatever it held, and now 15. Without that term the first plan gave a
  quarter of the load five CPUs for its fastest lanes.
- **That a program costs what its description says.** Beside other hosts it takes a third longer. Without that, the first plan for 1.5 times took five
  CPUs from the fastest lanes, as the least harm.
- **That a weight keeps copies apart.** Ties to spare seats traded against it, so two running copies on one CPU now cost more than all else. With three
  copies and even numbers of lanes, the search then finds a deal on any number of CPUs from 3 to 16 but four, which the plan skips.

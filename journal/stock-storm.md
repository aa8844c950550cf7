# Thousands of adapters with no storm

## The problem

3,000 adapters of the reference mix on ten hosts tripped hundreds to thousands of times in 42 s, with or without a fault. It was a loop. A late thread began tests of the paths, each test opened TCP connections, those made the thread later, and a tripped adapter waited behind them for its new connection.
[An earlier page](stock-plant.md) had capped and paced the tests, which left 7,000 to 13,000 connections a second.

## What was changed

| Cause | Rule now |
|---|---|
| A test was a TCP connection, of about 140 µs at the host alone | It is a ping, of about 20 µs, for an adapter that answers pings. Each thread still connects to one adapter in 2 s, and to all of a controller's once one has answered a ping but taken no connection |
| A tripped adapter shared the tests' ration | Its return, and a ping, go first |
| A thread that was always 0.7 ms late counted as standing still, and handed its controllers over | The count of untaken orders begins anew whenever it takes any |
| Each seat booked a thread for its whole load, which made over 150 threads | A seat books by its rank, which makes about 40 |
| Each controller had a phase of its own, so no datagram or wake-up was shared | At short periods two or three share one |
| A scan that became secure after its lease had ended sent nothing. So a slow spell of 16 ms was a trip, though scans went on | An adapter with a moving address gets that scan's outputs once. Its sequence numbers fence them, and `spec/fence` has always let a lease be used however late |
| A lane that awaited votes kept its CPU for 0.3 of a period. The witness was often a lane on that CPU | It does so only for couplers' votes |
| Five ever less sensitive urgent rounds began anew every 2 s | They recover by one step in 2 s |
| One late standby made the primary claim | A controller has [two standbys and a tie-breaker](two-standbys-for-devices.md) |
| The log's thread could hold a lock that a thread for devices waited for | The lock lends its priority |
| Pings with no ration became the next storm, at a start on a machine with cold memory | Pings and returns have a ration of their own, of 500 turns a second. A thread with less than a quarter of its time to spare takes 50. First connections keep to 100 a second |
| An adapter whose connection kept ending was opened again at once | After three short connections it waits 0.2 s, and then up to 1.6 s |
| The drill gave ten lanes at 2 ms five CPUs, since its model knew neither witnesses nor devices | It gives them eight. **That is a gain of the rig, not of the product** |

## Where the time goes

The main job here is `bench/stock_plant.py --duration 42s --kills 8`: 635,000 exchanges and 42,000 scans a second. The columns are medians of the three quiet pairs [below](#the-result).

| Cores | 0.8.0 | Now | The limit, and how it was counted |
|---|--:|--:|---|
| Threads for devices | 8.2 | 7.1 | 3.0 to 5.9. A bare loop took 4.8 µs an exchange at best, and 9.3 on a slow day (`frame_costs`: 6.0 to send, 1.3 to receive, and a fifteenth of a wake-up of 29) |
| Of those, in the kernel | | About 5.3 | A profile had 74% there, spread over some hundred functions, and none over 5% |
| Lanes: programs | 1.2 | 1.2 | The same |
| Lanes: the kernel and our code | 3.4 | 3.5 | About 1.0, which is the drill's floor of bare datagrams. There is a third copy now |
| Lanes: polling with nothing to do | 2.8 | 6.3 | Waiting for the next scan, or for an acknowledgement |
| The simulated devices | 5.2 | 4.9 | No part of the product |
| The disk, the API and the rest | 0.8 | 0.7 | |

| Phase | Typical | Last | Why the last is last |
|---|---|---|---|
| A start, until all are protected | 2.9 s | 5.3 s | Not traced |
| From a scan's time to a successor's first orders, at a death at 2 ms | 1.2 ms | 3 to 4 ms | It, or the witness, shares a CPU with another host's lane |
| A successor's first step, for each adapter | 14 µs | 49 µs for the slowest tenth | A new socket, and cold caches |
| The longest gap at 100 ms | | 1.30 to 1.35 periods | The simulator's limit is 1.21 |

The phases of a death are from traces of single runs. We did not measure the time at which 90% had finished.

## What each step gave

The machine's speed varied by half from run to run, so the rows are no clean ladder. Each adds to the one above. All are of 3,000 adapters, on machines that ran nothing else of ours.

| Build | Run | Trips | Takeovers with no fault | µs an exchange |
|---|---|---|---|---|
| Pings, reconnecting first, few threads, shared phases, and the count of untaken orders | 42 s | 1,728; 982; 892 | 6,113; 3,590; 3,597 | 14.6; 13.0; 13.3 |
| Two standbys, late outputs, and rounds that recover slowly | 42 s | 132; 0; 109 | 617; 328; 625 | 11.6; 11.3; 11.6 |
| A lane that leaves its CPU to the witness | 21 s | 380; 419; 44 | 1,622; 951; 435 | 14.4; 13.5; 11.6 |
| The same with 7 CPUs for the fastest lanes | 21 s | 59; 1; 0 | 706; 136; 46 | 12.9; 12.2; 11.6 |
| With 8 | 21 s | 0; 0 | 43; 47 | 11.7; 11.4 |
| With 10, and 10 for all the rest | 21 s | **323,651**; 62; 0 | 55,445; 78; 75 | 19.8; 11.7; 11.4 |
| With 7, and the rations | 42 s | 50; 1; 261 | 788; 330; 552 | 12.8; 12.0; 11.9 |

So ending the connections did not end the trips, which was our first guess. The lanes were the second loop: two of them on one CPU were full after a death, their scans came too late for a lease, and each claim made more work.
Shared phases alone took 15 to 20% off both the lanes and the threads for devices, in one pair of runs. The lane that leaves its CPU took the longest gap at 10 ms from over 3 to about 2.1.
Before the rations, two first runs on a fresh machine never started, and 9,000 adapters had 6,024 trips in their start. Since then every run has started.

## The result

The builds took turns on a virtual machine of 32 cores, with fresh seeds. In the first pair other tenants held its CPUs for 56 s and 12 s.

| Build | Trips | Longest gaps at 2, 10 and 100 ms | Takeovers with no fault | Connections a second | µs an exchange | Machine stops |
|---|--:|---|--:|--:|--:|--:|
| 0.8.0 | 747, and 25,082 in the start | 327, 4.79, 3.00 | 5,003 | 7,700 | 16.3 | 0 |
| 84de5cb0 | 735 | 140, 5.38, 3.03 | 1,040 | 25 | 13.3 | 66 |
| 0.8.0 | 129 | 256, 4.40, 2.03 | 3,242 | 4,400 to 8,300 | 12.3 | 0 |
| 84de5cb0 | **0** | 5.40, 2.04, 1.35 | 215 | 12 | 11.0 | 0 |
| 0.8.0 | 635 | 398, 2.61, 1.74 | 4,768 | 6,700 to 8,000 | 13.0 | 0 |
| 84de5cb0 | **0** | 3.11, 2.03, 1.30 | 185 | 12 | 11.2 | 0 |
| 0.8.0 | 1,076 | 510, 4.13, 2.00 | 4,201 | 5,900 to 6,800 | 15.1 | 0 |
| 84de5cb0 | 3 | 112, 2.04, 1.32 | 248 | 11 | 11.6 | 0 |

The first run of 0.8.0 broke a promise, and no other did. Its connections include about 170 a second of the drill's own clients.

These ran on another such machine, with a138d115. During the first of them other tenants held its CPUs for 456 s, and 0.8.0's plant of couplers did not start just before.

| Plant | Kills | Trips | Longest gaps | Takeovers with no fault | Machine stops |
|---|--:|--:|---|--:|--:|
| 9,000 adapters at `--stretch 5`, for 120 s | 20 | **39,426** | 399, 686, 85 | 27,582 | 220 |
| 3,000 adapters, for 120 s | 20 | **0** | 3.74, 3.00, 1.33 | 403 | 0 |

**That run of 9,000 broke a promise on order or safe state,** with no wrong output. Only its summary was kept, so [it is not known which](bugs/thousands-of-adapters-overload-a-machine.md).
Two earlier builds ran 9,000 on quiet machines with no trip while measuring: one through 20 kills, with 6,024 trips in its start, and one with the rations through 5 kills, with none in its start and gaps of 2.00, 1.28 and 1.21.
In all these runs an overflow could hide from a thread that it was behind. The sanitizer found that afterwards, and the mended build has not been drilled.

**Modbus has gained nothing.** 900 devices at 10 ms on six hosts took 42 µs an exchange with 0.8.0 and 46 now, in one pair of runs with two kills and no trip. Their tests are still connections, about 1,500 a second. A drill of PROFINET at that size gave no report with either build.

## What stands in the way

- **A gap of 3 periods at 2 ms.** A thread for devices now and then takes 4.6 to 5.8 ms over one turn, with no page fault and no switch of threads. We take that for a stall of its virtual CPU, but a profile that would show it was lost. Three periods leave room for 4 ms. A lane's stall is hidden by the standbys, and nothing hides this one: [a standby that sends](adapters-gap.md#what-was-not-built) would, if it could know that the outputs had not left.
- **No trip.** The default `watchdog` is 16 ms, and counts from before the last reading. Two takeovers in a row on lanes that share CPUs use that up. Ten hosts, their adapters and the checker want more than 32 CPUs.
- **A gap of 2 at 10 ms.** It is 2.03, which is one scan's outputs left out. It is not traced.
- **0.6 of the CPU for an exchange.** It is 0.86. On these days the storm was a fifth of the old cost, and not half. What is left is within 1.2 to 2.3 times a bare loop.

## What did not help

| Idea | Result |
|---|---|
| Pin each thread for devices, or put it on one CPU with its simulated adapters | 0.41 cores became 0.39 to 0.43, and 0.35. Caches between CPUs are not the main cost |
| Keep idle CPUs from halting | Late wake-ups fell by half, but trips rose from 1 and 0 to 1,722 and 593. The machine seems to have a quota |
| Drivers that stand ready on a standby | Not built. Of a first step's 14 µs for each adapter, 6 are its packet. It would gain 0.1 ms for a controller |
| Write and read all reports of a step together | Kept, since the profile had 3.5% there. Its gain was below the noise |

## What it costs

- A TCP port that is closed to a single adapter is found later: after about 2 s for each device of the thread, where it was 8 s.
- A host can send an adapter one packet after its lease, which the adapter must drop if a newer one has come. Takeovers relied on that already.
- After a death, a controller with stock devices has one standby until the host is back, since its fourth seat stays the tie-breaker. In these drills that was 5 s, where 0.8.0 had its single standby back in 0.3 s.
- The gain of [the pause for short connections](bugs/short-connections-are-reopened-at-once.md) is not shown. With threads squeezed onto three CPUs for 3 s, the storm ended about 2 s sooner with it in one pair of runs, and at the same time in another.

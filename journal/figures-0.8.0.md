# The figures of 0.8.0

Unless a section says otherwise, runs had the plant of `vplc generate`, on virtual AMD EPYC machines of 32 cores that ran nothing else. They alternated with 0.7.0, with a fresh seed each, and every run is listed. None had a wrong output.

## Twenty kills, at the release

This is `vplc drill --duration 120s --kills 20`, at 3592e426, on Linux 6.18. Later commits changed stock devices, presses and commands, and were not measured so. Every kill counted, and each run checked over 15 million scans, with no order violation and no lost count.
The seeds were 331, 1946 and 17720 for 0.7.0, and 28345, 11815 and 18934.

This release's drill [uses its memory once](lane-stalls.md#the-change) before it starts, which is a gain of the test and not of the product. So before each run of 0.7.0, a script used and freed the same 22 GB, from all CPUs.

| | 0.7.0 | 3592e426 |
|---|---|---|
| Verdict | Late, held, late | Held, held, held |
| Seconds for which other tenants held the CPUs | 3.4, 0.5, 0.6 | 0.7, 0.4, 0.4 |
| Machine stops | 14, 0, 0 | 0, 0, 0 |
| Longest gap at 2 ms | 2.74, 1.77, 4.07 | 1.74, 1.75, 1.49 |
| At 10 ms | 1.50, 1.37, 2.38 | 1.47, 1.41, 1.59 |
| At 100 ms | 1.23, 1.21, 1.22 | 1.06, 1.07, 1.06 |
| Trips | 168, 0, 23 | 0, 0, 0 |
| Unprovoked takeovers | 1,191, 414, 807 | 334, 158, 176 |
| Degraded scans | 182, 41, 95 | 36, 31, 26 |
| Overhead at 2 ms, in µs | 42.4, 39.8, 40.5 | 40.8, 35.4, 36.6 |
| At 10 ms | 73.9, 68.0, 70.8 | 73.7, 59.1, 63.6 |
| At 100 ms | 467, 452, 467 | 442, 394, 409 |
| Datagrams for a 2 ms scan | 2.32, 2.29, 2.30 | 2.42, 2.39, 2.39 |
| The largest host, in MB | 176, 179, 191 | 186, 185, 187 |

**Two periods held in three runs in a row.** The targets for quiet runs, 1.5 at 2 ms and 1.3 at 10 ms, are missed, and that of 1.1 at 100 ms is met.
0.7.0 met the noisier machine in each pair, clearly so in the first. Its third run had one lane that stalled for 5 ms, and later five for up to 10 ms. Such stalls have tripped this release too, so three runs do not prove that it would have held.

The overhead is 0.96, 0.89 and 0.90 times that of 0.7.0, where the target is 0.8. [An earlier commit](lane-stalls.md#the-result) had 1.07 in runs of 60 s, and we did not trace the difference. Take the cost as about that of 0.7.0.

A fourth such run, on another machine and with a recording, [had 5,949 trips](where-the-time-goes.md#at-f949f291).

## Twenty kills, after the work on storms and late claims

This is `vplc drill --duration 120s --kills 20`, at 1fcb4908. Every kill counted, and each run checked over 15 million scans. The seeds were 20733, 23067 and 28825 for 0.7.0, and 21152, 9993 and 25809.

| | 0.7.0 | 1fcb4908 |
|---|---|---|
| Seconds for which other tenants held the CPUs | 1.3, 0.4, 0.7 | 1.0, 1.1, 0.4 |
| Machine stops | 0, 0, 0 | 2, 0, 1 |
| Longest gap at 2 ms | 2.66, 3.30, 1.97 | 2.25, 2.56, 1.85 |
| At 10 ms | 1.78, 1.80, 3.96 | 1.44, 3.24, 1.31 |
| At 100 ms | 1.23, 1.24, 1.23 | 1.08, 1.28, 1.08 |
| Trips | 426, 3, 558 | 28, 506, 0 |
| Unprovoked takeovers | 1,386, 640, 473 | 467, 597, 330 |
| Overhead at 2 ms, in µs | 42.4, 38.4, 35.7 | **43.5, 38.9, 39.2** |
| At 10 ms | 71.9, 64.9, 61.2 | **77.9, 71.6, 68.0** |
| The largest host, in MB | 178, 193, 176 | **211, 198, 209** |

The ranges of the gaps overlap, so three runs show no sure gain. [Three runs of 42 s](late-claims.md#the-result) had all held, which was too short a test.
**The overhead is now 1.01 to 1.10 times that of 0.7.0,** where the runs below had 0.92 to 0.96. [A later entry](lane-stalls.md) traces that, and the stalls below.

All 534 misses had a floor under 1.5 periods. In the longest gaps at 2 ms, one or two lanes stalled for 1.5 to 4 ms. In that at 10 ms, two stalled for 13 ms near a kill.

## Twenty kills, before that work

This is `vplc drill --duration 120s --kills 20`, at 2ab5e0a4. Every kill counted, and each run checked over 15 million scans.

| | 0.7.0 | 0.8.0 |
|---|---|---|
| Seconds for which other tenants held the CPUs | 10.4, 7.2, 1.9 | **177.6,** 1.2, 0.9 |
| Machine stops | 4, 45, 0 | 5,280, 1, 0 |
| Longest gap at 2 ms | 2.30, 1.86, 2.56 | 38.19, 2.16, 1.98 |
| At 10 ms | 1.59, 2.14, 1.80 | 11.31, 1.60, 1.90 |
| At 100 ms | 1.22, 1.24, 1.23 | 1.66, 1.05, 1.07 |
| Trips | 161, 20, 92 | 958,480, 30, 0 |
| Unprovoked takeovers | 1,124, 854, 447 | 88,680, 154, 206 |
| Overhead at 2 ms, in µs | 42.5, 42.2, 41.4 | 71.4, 40.6, 38.0 |
| The largest host, in MB | 174, 173, 176 | 362, 174, 169 |

The two calm runs of 0.8.0 also had the calmest machine, so they do not show a gain at 2 ms. The disturbed one shows that storms are not ended: stops of at most 32 ms gave a gap of 76 ms, and 311,092 misses at 2 ms had a floor under 1.5.

The longest gaps of the calm runs were not at a kill. In each, one lane stalled for 2.6 to 4 ms:

- **2.16.** The primary's lane stalled for 3 ms, from 1.4 ms before the gap began. It came back and scanned late, and its standby claimed only then.
- **1.98 and 1.89.** The standby's suspicion took 2.7 and 1.7 ms, and all that followed it 0.3 and 0.5 ms. So the wait before a claim is where to look next.

## Before the work on timing

This is `--duration 42s --kills 7`, at d7b9420c, which has the mends of wrong answers and the levels. They cost nothing that these runs show.

| | 0.7.0 | d7b9420c |
|---|---|---|
| Machine stops | 99, 10, 243 | 25, 0, 21 |
| Longest gap at 2 ms | 3.03, 2.14, 8.34 | 3.83, 2.12, 2.99 |
| At 10 ms | 2.25, 1.38, 2.29 | 1.42, 1.44, 1.42 |
| Trips | 1,087, 36, 2,398 | 93, 19, 102 |
| Overhead at 2 ms, in µs | 50.1, 47.4, 50.8 | 47.3, 46.1, 47.2 |

On a noisy Intel Xeon, one run of that commit with 20 kills had 862 machine stops, gaps of 12.64, 6.55 and 1.40, and 60,964 trips. Another did not start, with 368 of 600 controllers protected, which is not traced.

## A rolling upgrade

0.7.0 did a rolling restart, and 84ef80ec rolled the plant from 0.7.0. **No run finished:** each was cut off after 130 s, which was a wrong guess at how long a roll takes. It needs about 200 s, and over ten minutes at stretch 5.

| | Restart of 0.7.0 | Upgrade |
|---|---|---|
| Hosts done at stretch 5 | 6, 6, 6 | 6, 6, 6 |
| Longest gap there, and trips | 1.20, 1.29, 1.20, and none | 1.20, 1.21, 1.30, and none |
| Hosts done at 2 ms | 19, 20, 21 | 19, 18, 20 |
| Longest gap at 2 ms | 2.20, 1.99, 2.07 | 2.15, 2.66, 2.64 |
| Trips | 172, 0, 85 | 33, 528, 71 |
| Machine stops | 7, 2, 1 | 9, 117, 1 |

One whole roll at stretch 5 ran on a shared Intel Xeon, with 30 hosts, for 583 s and 14.8 million scans. No value was wrong, but **2,494 couplers tripped,** with gaps of 6.65, 1.65 and 1.07 periods, 11 machine stops and 1,400 avoidable misses. In the largest episodes 30 or more lanes stood still together for 18 to 36 ms.

## The rotary filler

Three drills of `examples/rotary` with 20 kills had longest gaps of 1.04, 1.18 and 4.40 periods. The last had 1,398 machine stops and 5 trips. None had a following error. [At the release](task-slices.md#at-the-release), three of three held.

## On a machine of its own

We took one with 32 cores, 64 GB and Linux 7.3 for three questions. Bare loops on it lost 0.4% of their time to other tenants. Each ran once, at f949f291, and with no run of 0.7.0 beside it.

1. Does the reference plant roll from 0.7.0 with no wrong value and no trip at stretch 5, and what happens at 2 ms?
2. Where does the time go in the released build? [The table](where-the-time-goes.md#at-f949f291) answers that.
3. Does the checker keep up with 15 minutes and 150 kills, and how many trips are there for each hour, raw and outside machine stops?

### The whole roll from 0.7.0

This is `vplc drill --duration 10s --rolling-restart --upgrade-from`, with all 30 hosts and the commit. No output, order or count was wrong. **Both were late, so the target of no trip is missed.**

| | Stretch 5, seed 25870 | Unstretched, seed 15003 |
|---|---|---|
| Seconds measured, and millions of scans checked | 591, 15.0 | 203, 26.0 |
| Seconds stolen, of all CPUs | 123 | 23 |
| Machine stops, and the longest in ms | 1, 7.2 | 92, 7.6 |
| Longest gap at each period | **2.71,** 1.13, 1.02 | **6.62,** 1.81, 1.15 |
| Trips, and episodes of misses | **54,** 1 | **3,599,** 4 |
| Misses, and those outside machine stops | 54, 54 | 3,351, 1 |
| Misses with a floor under 1.5 | 54 | 2,134 |
| Unprovoked takeovers | 170 | 1,207 |
| The largest host, in MB | 161 | 235 |

In the one episode at stretch 5, 29 lanes stalled for up to 16 ms, with no machine stop. It came 14 s after a drain and 6 s before the next, when 25 hosts had the new release. Its cause is not traced.
Unstretched, three of the four episodes came at 82 and 202 s, which are 120 s apart, like the pauses below.

### Fifteen minutes

This is `vplc drill --duration 900s --kills 150`, with seed 25281. All 150 kills counted, and all 114 million scans were checked. No output, order or count was wrong, and no controller was lost. **The target of no trip is missed.**

| | In the run | For each hour |
|---|---|---|
| Trips, all at 2 ms | **18,625** | 74,500 |
| Misses | 18,774 | 75,096 |
| Misses outside machine stops | **1,336** | 5,344 |
| Episodes of misses | 11 | 44 |
| Episodes with no machine stop | 4 | 16 |

The report tells misses apart by machine stops, but not trips. The two counts are nearly the same, since the watchdog is two periods.
The longest gaps were 12.00, 1.81 and 1.13 periods, and the drill called 13,684 misses avoidable. There were 183 machine stops of up to 7.2 ms, 47 s stolen, 3,780 unprovoked takeovers and 2,246 degraded scans. The largest host took 240 MB.

- **This machine pauses every 120 s.** Seven episodes came at 97.5, 217.5 and so on to 817.7 s, each with 4 to 9 machine stops and 30 to 60 stalled lanes. They hold 17,465 of the misses.
- One episode was at a kill, with four stalled lanes, a gap of 2.22 and 12 misses. Another came 0.6 s after a kill, with 12 stalled lanes, 2.86 and 152.
- Two came in the last eight seconds, with 19 and 41 stalled lanes and all of the field. They had gaps of 3.12 and 2.13, and 1,096 and 49 misses.

The checker kept up. Its backlog reached 15.9 GB, which is where it begins to check while the plant runs, and it needed 24 s afterwards.

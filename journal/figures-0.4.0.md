# Release 0.4.0 against 0.3.0: every run

[The manual](../docs/performance.md) has the method. Each set had a 32-core virtual machine of its own, on which the two builds alternated. Release 0.3.0 is e5b6b79.
Gaps are in periods at 2, 10 and 100 ms. *Stolen* is the CPU time that other tenants took, in seconds. No run that reported had a wrong value or an unchecked scan.

The last builds come first. Later sections are of earlier builds.

## The last build, 00f92f5, against 0.3.0

One quiet machine, with seeds 6101, 6102 and 6103. The manual has the trips and the headline's gaps. This is the rest: the gap at 2 ms, or *lost* controllers.

| | 0.3.0 | New |
|---|---|---|
| Stolen in the headline | 10, 0, 0 | 1, 2, 1 |
| Brownout | 8.90, 5.81, 5.25 | 5.71, 3.22, 4.10 |
| Its takeovers | 6,910, 4,178, 1,705 | 640, 406, 523 |
| Brownout with no standbys | 3.26 with 183 trips, 1.84, 1.81 | 1.81, 1.93, 1.79. The last was late, with no trip |
| Stalls | 1.86, 2.22, 2.13 | 2.01, 2.10, 1.71 |
| Overlap | 4, 8 and 7 lost | 1.77 with 2.03 at 10 ms, 1.83, 1.52 |
| One standby and no fault, 5 s | 1.75, 1.45, 1.45 | 1.33, 1.32, 1.28 |
| 1.5 times the load | 3 lost; 973; 1,764 | 1.85, 2.00, 2.07. At 10 ms 6.12, 3.42, 2.10 |
| One coupler to a datagram, half the load | 2 lost and cut off; twice 2.8 million trips | 44.4, 24.6, 19.2, at 191 to 229 µs a scan |

At 1.5 times the load it is now the 10 ms lanes that miss most. They have about five CPUs for 30 lanes, and a changeover's 64 KB records wait for each other there. That is a guess from one run's stages.

## The same build on machine A

| Run, seed | Stolen | Gaps | Trips | Machine stops | Degraded per million |
|---|---|---|---|---|---|
| Headline, 8101 | 22 | 6.07, 1.94, 1.37 | 1,113 | 408 | 20.1 |
| Headline, 8102 | 17 | 22.11, 2.99, 1.25, with stalls of up to 36 ms | 6,190 | 390 | 15.3 |
| Headline, 8103 | 20 | 4.06, 1.97, 1.71 | 432 | 343 | 4.7 |
| One standby, 30 s and 10 kills, 8302 | 5 | 2.05, 3.51, 1.22 | 375 | 75 | 1,119 |
| No fault, 120 s, 8501 | 8 | 5.03, 1.75, 1.10 | 458 | 101 | 1.7 |
| The same with no standbys | 13 | 7.51, 1.54, 1.11 | 5,864 | 205 | |
| No fault, 120 s, 8502 | 11 | 5.95, 2.01, 1.23 | 1,786 | 107 | 3.5 |
| The same with no standbys | 4 | 7.09, 1.21, 1.15 | 1,192 | 25 | |
| Deploys with 0.3.0 | 11, 1, 0 | At 2 ms 39.00, 6.05, 17.04 | 15,194, 933, 3,210 | | |
| Deploys, in turn with those | 6, 1, 0 | At 2 ms 2.33, 1.88, 1.48 | 53, 0, 0 | | |

One standby took 32 µs a scan, 74 MB and 0.78% of the bytes there, and two took 36 to 37 µs, 95 to 98 MB and 1.49%.
The plant of 300 hosts had 368 of 6,000 controllers protected when its drill gave up, and 2,464 shown as lost. A second try gave no result within 80 s. Between the two, 0.3.0 started in 20 s and held. The cause is not known.

For a few minutes this machine had nothing stolen, and 344f84e then held in single short runs: a brownout of 8 s at 1.81, and half the load with one coupler to a datagram for 4 s at 1.92, at 116 µs a scan.
So those two misses turn on a factor of 1.3 to 1.8 in the speed of what is nominally the same machine.

## Ten headline runs in a row, on 628dae3

No wrong value and no lost controller in 200 kills. Most near misses were takeovers that met a second short stall.

| Seed | Stolen | Gaps | Trips | Misses outside stops | Machine stops | Degraded per million | All standbys back, ms | Overhead, µs |
|---|---|---|---|---|---|---|---|---|
| 22576 | 48 | 6.28, 2.02, 1.23 | 3,154 | 7,064 | 605 | 38.5 | 144 | 43.4 |
| 25646 | 6 | 2.53, 1.36, 1.56 | 1 | 1 | 12 | 2.9 | 111 | 40.3 |
| 30117 | 1 | 2.73, 1.46, 1.23 | 322 | 322 | 5 | 6.8 | 116 | 39.5 |
| 7916 | 0 | 1.92, 1.25, 1.22: held | 0 | 0 | 0 | 0.7 | 118 | 34.2 |
| 26956 | 1 | 2.06, 1.61, 1.22 | 37 | 37 | 0 | 3.4 | 117 | 39.2 |
| 24388 | 2 | 3.13, 1.42, 1.22 | 202 | 220 | 1 | 2.0 | 110 | 40.0 |
| 26295 | 0 | 2.36, 1.31, 1.22 | 134 | 134 | 0 | 2.2 | 118 | 37.3 |
| 18060 | 0 | 2.01, 1.44, 1.23 | 2 | 2 | 0 | 1.5 | 109 | 36.3 |
| 26413 | 0 | 2.29, 1.53, 1.22 | 104 | 104 | 0 | 2.5 | 116 | 35.5 |
| 12944 | 0 | 1.78, 1.41, 1.23: held | 0 | 0 | 0 | 0.7 | 110 | 33.4 |

Before those, 2c4457f alternated with 0.3.0, with 61, 2 and 0 s stolen against 504, 0 and 0. It had gaps of 8.75, 2.08 and 1.50, and 5,397, 29 and 0 trips. Release 0.3.0 lost a controller in its first run, and held the
others at 1.67 and 1.94. So on a quiet machine the headline is no better than 0.3.0's: a third copy costs the CPU that the rounds saved. With 214 to 463 s stolen, 5adab37 had gaps of 18 to 304 periods and
up to 2.9 million trips, and two of its three runs ended early for a cause that was not seen.

We guessed that a takeover has a round trip too many. A log of the lanes says no: from the claim to the new owner's frames took 370 µs for four controllers, of which the pairing was 50.
Nor do our own sleeping CPUs cause the stalls. Bare threads spinning on 27 CPUs met no more of them with five others waking, with fresh memory being touched, or with 31 spinning.

## The headline: 120 s and 20 kills, on 0b60d93

This machine was very busy. All three runs of 0.3.0 lost a controller and ended early. None of the new build started.

| Build, seed | Stolen, in a run of | Result | Kills that count | Trips | Degraded per million | Re-protection, ms | MB | Start, s |
|---|---|---|---|---|---|---|---|---|
| 0.3.0, 379 | 128 in 55 s | 1 lost; 16,002, 33.06, 3.71 | 1 | 847,024 | 123,866 | 742 | 77 | 6.7 |
| New, 338 | 88 in 36 s | No start: 10 degraded, 436 with one standby of two | | | | | | |
| 0.3.0, 629 | 79 in 55 s | 2 lost; 16,079, 23.27, 1.53 | 2 | 466,255 | 55,382 | 291 | 67 | 6.2 |
| New, 704 | 83 in 35 s | No start: 31 degraded, 314 with one of two | | | | | | |
| 0.3.0, 101 | 201 in 129 s | 1 lost; 16,083, 23.59, 1.93 | 13 | 1,540,995 | 70,808 | 338 | 76 | 6.3 |
| New, 293 | 71 in 35 s | No start: 13 degraded, 195 with one of two | | | | | | |

## Was that the machine, or the last commits?

1817e2d had started on another machine, so it alternated with 0b60d93, for 15 s with three kills. Both start. None of the six held.

| Build, seed | Stolen | Gaps | Trips | Degraded per million | All standbys back, ms | Machine stops | Misses in stops | MB | Start, s |
|---|---|---|---|---|---|---|---|---|---|
| 1817e2d | 26.5 | Cut off after 50 s | | | | | | | |
| 0b60d93, 454 | 1.3 | 2.99, 1.31, 1.20 | 306 | 89 | 2,840 | 3 | 0 | 76 | 5.6 |
| 1817e2d, 593 | 2.7 | 2.66, 1.83, 1.25 | 426 | 103 | 107 | 12 | 0 | 78 | 5.3 |
| 0b60d93 | 5.8 | Cut off after 50 s | | | | | | | |
| 1817e2d, 873 | 1.7 | 2.80, 3.27, 1.20 | 1,619 | 217 | 1,582 | 6 | 0 | 80 | 5.9 |
| 0b60d93 | 6.7 | Cut off after 50 s | | | | | | | |

The others took 27 to 31 s, and a failed start ends at 35. So those three had probably started, and were waiting for all standbys after a kill. The limit was too short to
show it. A seat that was late needs 20 prompt scans to become the second standby, which noise may keep it from ever earning. That is a guess.

## Disturbances, on 00d155a

Seeds 7311, 7312 and 7313. Stolen in each round: 25.3, 1.6 and 0.5 for 0.3.0, and 0.6, 1.5 and 0.6 for the new build, so the first pair is not even. The canary saw no stop.
The two rows marked † ran in the next set.

| Profile | Build | Gaps | Trips | Degraded per million | Lost | All standbys back, ms |
|---|---|---|---|---|---|---|
| Brownout | 0.3.0 | 13.45/3.80/1.29, 6.43/1.66/1.05, 4.78/1.63/1.06 | 140,219, 21,933, 6,622 | 22,236, 5,577, 3,218 | 0 | |
| | New | 7.06/2.03/1.06, 8.34/1.88/1.07, 6.25/1.85/1.07 | 13,235, 20,921, 5,160 | 1,257, 1,661, 759 | 0 | 75, 116, 46 |
| Without standbys | 0.3.0 † | 5.06/1.30/1.10, 1.57/1.46/1.01, 1.93/1.64/1.01 | 3,019, 0, 0 | | 0 | |
| | New | 1.29/1.34/1.03, 1.29/8.33/1.02, 1.29/1.23/1.02 | 0, 294, 0 | | 0 | |
| Overlap | 0.3.0 | 21,464/4,293/1.28, 15,516/3.07/1.29, 21,861/4,373/1.28 | 362, 161, 149 | 810, 381, 282 | 13, 4, 4 | |
| | New | 1.66/1.75/1.20, 1.71/1.45/1.25, 2.22/1.41/1.25 | 0, 0, 65 | 129, 64, 24 | 0 | 90, 102, 242 |
| Stretched | New | 1.20/1.22/1.20, 1.32/1.48/1.20, 1.68/1.20/1.20 | 0, 0, 0 | 42, 168, 104 | 0 | 404, 347, 389 |
| Stalls | 0.3.0 | 39.76/9.58/1.32, 1.67/1.51/1.17, 1.71/1.47/1.20 | 26,180, 0, 0 | 30,886, 3,854, 3,330 | 0 | |
| | New | 1.83/1.40/1.18, 1.78/1.46/1.16, 2.03/1.42/1.21 | 0, 0, 7 | 23, 16, 16 | 0 | 46, 53, 46 |
| Stretched | 0.3.0 † | 1.30/1.32/1.12, 1.30/1.28/1.12, 1.30/1.27/1.09 | 0, 0, 0 | 1,414, 1,527, 1,232 | 0 | |
| | New | 1.21/1.20/1.08, 1.20/1.20/1.08, 1.20/1.20/1.03 | 0, 0, 0 | 0, 0, 0 | 0 | 66, 66, 64 |

## Costs and other loads, on 1817e2d

Six seconds with no fault. Stolen in each round: 10.8, 0.4 and 0.2 for 0.3.0, and 38.7, 4.8 and 0.7 for the new build. Cores include spinning, so they do not compare the work. 0.3.0 reports no overhead.

| Build | Gap at 2 ms | Trips | Degraded per million | Overhead at 2 ms, µs | Of it, kernel | Replication, % | Cores | MB | Start, s |
|---|---|---|---|---|---|---|---|---|---|
| 0.3.0 | 18.08, 1.70, 1.49 | 2,695, 0, 0 | 16,778, 218, 19 | | | 0.93, 0.81, 0.81 | 17.9, 18.6, 18.9 | 57, 56, 56 | 5.1, 4.0, 3.8 |
| One standby | 8.15, 1.32, 1.30 | 14,716, 0, 0 | 24,024, 35, 79 | 45.9, 33.0, 31.1 | 26.5, 19.2, 18.2 | 0.93, 0.74, 0.74 | 20.6 | 62, 58, 59 | 5.4, 4.0, 3.7 |
| Two | 2.26, 1.51, 1.57 | 58, 0, 0 | 93, 1, 3 | 46.1, 38.6, 38.5 | 24.2, 20.4, 20.4 | 1.47, 1.45, 1.46 | 21.9, 21.8, 21.8 | 70, 70, 71 | 5.9, 4.4, 4.5 |

- 1.5 times the load did not start: 267, 212 and 253 of 900 controllers were degraded.
- Half the load with `--segment 1` did not start: 123, 133 and 94 of 300 were degraded. Neither was tried with one standby.
- Twenty primaries for each core, on four hosts with one standby, held: gaps of 1.71, 1.75 and 1.23, with the cores 74, 69 and 63% busy.

Not measured: a long run on a quiet machine, ten runs in a row, 200 kills, ten fault-free minutes, 300 hosts, and the stretched overlap on 0.3.0.

## Three long runs on another machine

The same source as the set that did not start, not alternated with 0.3.0. Other tenants took 203 s of CPU in 459 s. No wrong value, and no lost controller.

| Seed | Gaps at 2, 10 and 100 ms | Trips | Misses outside machine stops | Machine stops | Unprovoked takeovers | Degraded per million | All standbys back, ms | Overhead at 2 ms, µs |
|---|---|---|---|---|---|---|---|---|
| 176 | 12.08, 2.50, 3.00 | 8,912 | 7,284 | 1,630 | 6,972 | 153 | 4,890 | 38 |
| 743 | 7.06, 1.99, 1.26 | 1,757 | 3,228 | 866 | 3,441 | 29 | 135 | 36 |
| 644 | 7.04, 2.21, 1.27 | 1,188 | 3,588 | 451 | 2,476 | 8 | 102 | 34 |

Before them, one drill of 30 s with 3 kills held there, at 1.67 periods with no degraded scan. Confined to 24 CPUs, it had reached 9.75 periods and 7,211 trips.

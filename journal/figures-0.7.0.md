# What the fixes of 0.7.0 cost

All runs had the plant of `vplc generate`, with 600 controllers on 30 hosts, on one virtual machine of 32 cores. They alternated with 72dfee02, and every run is listed.
The figures cover all changes since that commit together. None was timed alone. The plant has no stock devices or slow tasks, so what their fixes cost is not measured.

## With no fault

This is `vplc drill --duration 15s`, at 7d27f94c. No difference is larger than the spread of the runs.

| | 72dfee02 | With the fixes |
|---|---|---|
| Overhead of a 2 ms scan, µs | 41.3, 40.5, 37.1 | 41.0, 39.4, 39.1 |
| Of a 10 ms scan | 69.4, 65.6, 61.3 | 68.6, 64.1, 65.9 |
| Of a 100 ms scan | 411, 407, 392 | 424, 412, 415 |
| Verdict | Late, late, held | Held, held, held |

The 100 ms scans took longer in all three pairs. The primaries' tests of reach and the seats' receipts go by the clock, so they may be the cause.

## With three kills

This is `vplc drill --duration 30s --kills 3`, at 094c20a0. No run had a wrong value, order or safe state.

| | 72dfee02 | With the fixes |
|---|---|---|
| Verdict | Late, held, late | Late, held, late |
| Longest gap among the largest episodes at 2 ms, in periods | 9.03, none, 3.21 | 2.42, none, 2.38 |
| Seconds for which other tenants held its CPUs | 11.8, 0.2, 15.1 | 0.6, 2.2, 12.0 |

## What the changes up to 56394d70 cost

All runs had the plant of `vplc generate`, with 600 controllers on 30 hosts, on one virtual machine of 32 cores. Runs of 56394d70 alternated with 72dfee02, and every run is listed, in order.
Each run was a drill with no fault and then one with 20 kills. The figures cover all changes between the two commits together. None was timed alone.
No drill had a wrong value, order or safe state.

Other tenants disturbed the first run of 72dfee02, so it is no fair comparison.

| | 72dfee02 | 56394d70 |
|---|---|---|
| Seconds for which other tenants held its CPUs, over both drills | 68.8, 0.4, 0.8 | 0.6, 0.5, 0.6 |

### With no fault

This is `vplc drill --duration 15s`.

| | 72dfee02 | 56394d70 |
|---|---|---|
| Overhead of a 2 ms scan, µs | 59.0, 36.9, 38.6 | 39.1, 36.9, 37.5 |
| Of a 10 ms scan | 99.6, 62.2, 63.3 | 67.4, 62.0, 62.7 |
| Of a 100 ms scan | 552, 387, 389 | 414, 396, 403 |
| Trips | 81,452, 0, 0 | 0, 0, 0 |
| Verdict | Late, held, held | Held, held, held |

At 2 and 10 ms, no difference is larger than the spread of the runs. The overhead of a 100 ms scan was 2% and 4% higher in the two undisturbed pairs.

### With 20 kills

This is `vplc drill --duration 120s --kills 20`. All 20 kills counted in every run.

| | 72dfee02 | 56394d70 |
|---|---|---|
| Verdict | Late, held, held | Held, held, late |
| Longest gap at 2 ms, in periods | 116.96, 1.49, 1.84 | 1.86, 1.87, 3.18 |
| At 10 ms | 29.90, 1.94, 1.84 | 1.43, 1.32, 1.37 |
| At 100 ms | 2.09, 1.23, 1.22 | 1.22, 1.22, 1.22 |
| Trips | 456,289, 0, 0 | 0, 0, 146 |
| Longest stop of the machine, ms | 13.1, none, none | None, 1.5, none |
| Overhead of a 2 ms scan, µs | 57.5, 35.5, 36.1 | 37.6, 36.4, 38.1 |
| Of a 10 ms scan | 93.0, 60.6, 60.5 | 65.2, 60.2, 63.7 |
| Of a 100 ms scan | 560, 404, 407 | 424, 412, 429 |

The late run of 56394d70 had all its 146 trips at 2 ms. Its cause is not known: the drill saw no stop of the machine, and other tenants took no more than in runs that held.
Three runs cannot tell whether 56394d70 is late more often. In the two undisturbed pairs, its longest gaps were longer at 2 ms and shorter at 10 ms, and its overhead at 2 and 100 ms was 2% to 6% higher.

# What the mends of 0.5.0 cost

All runs are `vplc generate p && vplc drill p/plant.toml`, alternated with 0.4.0 on a virtual machine with 32 cores and other tenants.
[Performance](../docs/performance.md#what-the-mends-of-050-cost) has the latest, of eb99a457. These are the others.

| Build and drill | | 0.4.0 | 0.5.0 |
|---|---|---|---|
| The first mends, 30 s, 5 kills | Overhead at 2 ms, µs | 37.8, 36.6, 36.2 | 43.4, 41.6, 40.7 |
| | Longest gap, periods | 2.03, 1.86, 1.64 | 3.76, 2.15, 2.11 |
| | Trips | 55, 0, 0 | 711, 30, 80 |
| cc69905, 60 s, 20 kills, busy machine | Overhead | 45.3, 42.5, 43.2 | 53.1, 45.1, 43.9 |
| | Longest gap | 3.15, 4.85, 12.93 | 4.30, 2.77, 2.46 |
| | Trips | 868, 274, 9,041 | 9,268, 552, 231 |
| 4a5512f, 30 s, 5 kills | Longest gap | 3.31, 2.14, 1.63, 1.54, 1.59, 1.65, 1.50 | 2.78, 1.99, 2.22, 1.55, not kept, 1.54, 1.80 |
| | Trips | 190, 99, 0, 0, 0, 0, 0 | 167, 0, 152, 0, 0, 0, 0 |
| 4a5512f, 14 s, no kills, under `perf` | Overhead | 40.7, 41.4, 42.1 | 50.0, 46.7, 45.7 |
| ead3176, 30 s, 5 kills, busy in the first two pairs | Overhead | 43.8, 41.6, 37.2, 36.5 | 52.5, 46.1, 40.3, 42.0 |
| | Longest gap | 3.55, 2.21, 2.35, 1.68 | 4.16, 2.93, 1.89, 1.88 |
| | Trips | 191, 9, 71, 0 | 3,394, 112, 0, 0 |

The first three pairs were all worse, which suggested that a mend had slowed takeovers. Seven more pairs did not bear that out: each release held in five.
With 20 kills, though, eb99a457 tripped more in five pairs of six. Its longest gaps, where they were kept, came with hosts that stalled for 2 to 4 ms. The cause is not known.

One set, of 0fc6c12, met a machine that withheld 16 to 95 s of CPU from each run. No drill of 0fc6c12 gave a report there, and only one of four of 0.4.0.
That one had gaps of 15 periods, and **its checker counted one wrong output**. The finding's text was not kept, so it is unknown whether 0.5.0 mends it.

To look for it, a real-time process on each CPU took about 4 ms in every 24, during a drill of 25 s with 4 kills. No run had a wrong output, an order violation or a lost count.
One of 0.4.0 was `broken` for another reason, which was not kept. This release tripped more:

| | 0.4.0 | d9f8f59 |
|---|---|---|
| Trips at 2 ms, in millions | 1.68, 0.97, 1.06 | 1.60, 1.58, 2.14 |
| At 10 ms | 0.70, 0.20, 0.41 | 0.52, 0.67, 0.95 |

## Where the time goes

`perf record -a -g -e cpu-clock -F 499` for 8 s. Samples in the hosts' lanes, of about 84,000, in three runs each:

| | 0.4.0 | 4a5512f | The mend |
|---|---|---|---|
| `timer_settime` | None | 355, 347, 311 | [The alarm for a long scan](bugs/n30-endless-loop-stalls-every-host.md), set and cleared in each round |
| `Context::understood` | None | 130, 144, 141 | [The identity in each answer](bugs/n51-field-on-another-map-crosses-outputs.md) |
| `Seat::deadline` | 90, 82, 95 | 191, 149, 174 | Probably [the standbys' probes](bugs/standby-cut-from-couplers.md) |
| `sendto` | 6,724, 6,980, 7,189 | 8,252, 7,382, 7,319 | Probably those probes too |

The rest is spread thinly. All of these close bugs, and stay.

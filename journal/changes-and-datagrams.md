# Finding changes, and sending them

All from `bench/plant.py`, three seeds. At full load and true periods the machine's noise hid most of
the differences, so CPU and bytes come from the same plant with periods stretched ten times, where hosts
sleep and their CPU time means something.

## Compiler-marked writes against comparison

| | Marks | Comparing all 64 KB |
|---|---|---|
| Cores of all hosts, stretched | 3.1, 3.1, 3.2 | 3.3, 3.2, 3.3 |
| Longest 2 ms gap, full load, noisy | 49, 74, 18 | 26, 28, 3.5 |
| Degraded scans per million, the same runs | 28,134, 149,130, 1,621 | 56,517, 172,931, 7,549 |

Marks save about 0.13 cores at a tenth of the scan rate, or 10 µs a scan, and had fewer degraded scans
in each pair. Comparison had the shorter worst gap in each pair, which we cannot explain except as noise.
Marks are the default. `changes = "compare"` remains, as a check on the compiler.

## Changes against whole images

At a tenth of the load, changes are 0.9% of 64 KB a scan, and whole images 139 to 142%, with headers and
the I/O areas. Whole images missed the two-period bound in all three runs, and changes in none.

A scan's hundred changed bytes lie in about 19 lines of 64 bytes, so records pick out bytes within lines.

## Datagrams

| | Default | No sharing | No GSO or GRO |
|---|---|---|---|
| Datagrams a second for a host, stretched | 1,347 to 1,366 | 1,575 to 1,647 | |
| Replication bytes, stretched | 0.95 to 0.96% | 1.00 to 1.03% | |
| Trips in 8 s, full load, noisy | 37,045, 207,760, 698 | 129,252, 11,067 (record incomplete), 40,132 | 376,611, 248,430, 540 |

Both stay on. Controllers on the same pair of hosts share a phase, so that their records and
acknowledgements share datagrams. Each thread sends from a socket of its own, because the profile showed
sends fetching back cache lines that arrivals had taken. We did not time that change alone.
`cpu-plan.md` has polling against sleeping.

# Why a lane stands still, and why a scan got dearer

## The problem

On a quiet machine the longest gaps came where [one or two lanes stalled for 1.5 to 13 ms](figures-0.8.0.md), and nobody knew why. A scan also cost 1.01 to 1.10 times what it does in 0.7.0, and the largest host took 25 MB more.

All runs here had the reference plant on virtual AMD EPYC machines of 32 cores. On those with Linux 7.3 lanes spin in real time. Those with 6.18 were quieter, but throttle real-time threads, so lanes spin at nice −20.

## Stalls

`bench/lane_stalls.py` notes each time that a 2 ms lane has not read its socket for 1.2 ms, samples every CPU, and logs where a lane sleeps. **Tracing made a scan a quarter dearer on 6.18,** so those runs overstate the lanes' own work.

| Stalls of 2 ms lanes, and the longest in ms | 7.3, 29 s | 6.18, the first run of 41 s | The five runs after it |
|---|---|---|---|
| The kernel set up new memory | 3 or more of the next row, 7.0 | 12, 10.1 | None |
| No samples: the virtual CPU did not run | 62, 7.0 | 16, 3.3 | 1 to 162, 22.2 |
| The lane's own pass, or that of the other lane on its CPU | 62, 2.3 | 130, 4.9 | 62 to 408, 5.7 |
| Page faults | None | 12, 3.5 | 0 or 1, 1.9 |
| A socket's lock in the kernel | 4, 2.1 | None | 0 to 2, 1.9 |
| The lane slept, as for a lock of `malloc` or of the address space | None | None | None |
| Another thread had the CPU | None | None | 0 or 1, 1.4 |

The runs on 6.18 were of 0.7.0 and this release in turn.

- **New memory.** These kernels leave their table of pages to be filled in on demand. Whoever then needs a page, if only for a datagram, spends 6 to 8 ms in `deferred_grow_zone` with interrupts off, and so does each CPU that needs one meanwhile.
  The drill caused that: its events wait for the checker, so the machine's use grows by 60 MB a second. It happens only past the most that the machine has ever used, which is why a first or a longer run looked worse.
- **The hypervisor.** The samples stop, and go on anywhere, often in user code. The count follows the stolen time: 1, 3, 15, 97 and 162 stalls with 0.4, 0.9, 1.1, 6.0 and 11.9 s. In one run, 7 of the 12 longest were on one CPU.
  Bare loops with no plant stalled too, from 3 to 571 times in 4 s on one machine within two minutes. The socket's lock is most likely this again, at whoever holds it.
- **Own work.** It has no one hot place. Of 11,111 samples in such stalls on a noisy machine, 3,059 were sends, 2,335 programs, 771 reads and 121 signals. Most of the longest also lack samples.
  Two 2 ms lanes share a CPU in a drill, and six 10 ms lanes, so each waits for the others' backlog. That was nearly every stall of a 10 ms lane on 6.18, for up to 15.6 ms. Servers with their own cores have no such wait.

Our suspects had been other threads, locks and killed hosts' memory. The traces show none of them.

### The change

A drill now uses the memory that it expects to need once, before it starts the plant. On a fresh machine the kernel had set up 15,321 MB before such a drill, 30,553 when measuring began, and no more a minute later.
A first estimate was too small for a storm, and still had two such stalls, so it was raised. A machine that hands freed pages back to its hypervisor keeps the table, but not the pages.

We feared that freeing so much would itself stall such a machine, since three runs with it met more stolen time than the runs between them. Bare loops had 148, 103 and 12 stalls in the 4 s after 12 GB were freed, and 457, 131 and 6 before.

**It removes one cause, and the bound is still missed.** The hypervisor's stalls and the shared CPUs remain.

## Memory

Lanes had come to touch room for a copy at every seat. One host's two fast lanes, before they hold any copy:

| Room for the usual copies, and | MB | Page faults in ten kills, in a plant of 15 hosts |
|---|---|---|
| Every spare seat | 44 | 1 |
| What one dead host had | 29 | 108 to 269, in three lanes of eight. At full size one such stall took 5.7 ms |
| **What any two had** | 35 | Not counted. At full size, one stall in three traced runs |

One is too few, since a spare keeps its copy for ten seconds after the host is back. The estimate for a copy also fell from 5 times its state to 4.5.
A quarter of that is the buffer for a record, which few programs fill. Leaving it untouched would save about 7 MB more, and was not tried.

## The cost of a scan

The profiles of the two releases have the same functions in the same order. But this release sends 0.11 more datagrams for each 2 ms scan, and 0.18 at 10 ms, with hardly more bytes.
**The cause is the [head start](head-start.md).** A scan starts early only once its answers are in, so a round falls into pieces, each with its own records and acknowledgements. In a drill nearly every lane has stalled within a minute.

| Head start, in periods. Runs of 5 s | Datagrams for a 2 ms scan | Overhead ÷ the program's time |
|---|---|---|
| None | 2.35, 2.26 | 1.88, 1.79 |
| 0.2 | 2.26, 2.25 | 1.72, 1.81 |
| 0.3 | 2.42, 2.35 | 1.85, 1.81 |

Each first figure of the first and the last row had 7 s stolen, and 0.7.0 then sent 2.37. So the datagrams are shown, and the time is not. Three more runs met storms or gave no report, on a machine that lost up to 85 s a run. The two with no report were not traced.

A head start of 0.2 ([the patch](short-head-start.patch)) had 16,388 misses for 16,084 in the simulator's `stops`, and a quarter more gaps over 1.5 in `hiccups`.
**It failed three of the simulator's fault tests,** of a lag, of a storm's end and of lost multicast, so it is not kept. The next thing to try is a lane that starts a round early only when all its scans are ready.

## The result

These are drills of 60 s with 10 kills on 6.18, alternated and not traced, a few commits before 4f5c182a. None had a wrong output or a machine stop.

| | 0.7.0 | This release |
|---|---|---|
| Overhead at 2 ms, in µs | 40.7, 40.8, 38.8 | **43.6, 43.6, 41.6** |
| At 10 ms | 71.2, 69.6, 65.2 | **78.7, 79.1, 70.9** |
| At 100 ms | 447, 455, 435 | 454, 451, 433 |
| Datagrams for a 2 ms scan | 2.30, 2.30, 2.29 | 2.43, 2.42, 2.41 |
| The largest host, in MB | 167, 170, 181 | 178, 177, 177 |
| Longest gap at 2 ms | 1.81, 2.22, 2.31 | 1.96, 1.56, 1.79 |
| At 10 ms | 1.32, 1.92, 1.90 | 1.69, **3.20**, 1.47 |
| Trips | 0, 2, 32 | 0, 129, 0 |
| Unprovoked takeovers | 285, 403, 383 | 285, 159, 150 |
| Seconds stolen | 0.5, 0.5, 0.3 | 1.3, 0.9, 0.3 |

**A 2 ms scan still costs 1.07 times what it did, where the target is 0.8.** In the gap of 3.20, six lanes stalled for 4 to 13 ms.

Of a calm scan's 35 µs, sends are about 12, and no function of our own is over 1.5. The largest parts that could go are the look for a route, with 1.3, and publishing the seats, with 0.5.
Connected sockets [did not gain the first](cold-lines.md#what-failed). So 0.8 needs fewer datagrams, which is a change of the wire.

## With and without c07cad1c

That commit lets a standby claim sooner after its own stall. These are drills of 24 s with 4 kills on 7.3, alternated. They show no harm. The runs without it met more stolen time, so they show no gain either.

| | With | Without |
|---|---|---|
| Longest gap at 2 ms | 1.31, 1.34, 1.25 | 3.01, 29.12, 1.77 |
| At 10 ms | 1.19, 1.17, 1.26 | 1.18, 4.47, 1.42 |
| Trips | 0, 0, 0 | 567, 6,067, 0 |
| Unprovoked takeovers | 7, 16, 28 | 21, 818, 208 |
| Seconds stolen | 4.0, 2.3, 2.2 | 1.1, 8.6, 9.1 |

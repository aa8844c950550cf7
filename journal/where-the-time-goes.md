# Where the time goes

The main job is a deadline, so its time is the gap between two outputs, in periods. `bench/time_table.py` makes the rows below from a drill's recording and the lanes' own accounts.

## At ff768755

This is the reference plant with 30 hosts, 600 controllers and 9,000 couplers, for 120 s with 20 kills (seed 30101). It ran on one virtual Intel Xeon of 32 cores, beside editors and no compiler. All 237,913,761 outputs were right, and **28,436 couplers tripped.**

| Phase | Limit | Half | 90% | 99% | Last |
|---|---|---|---|---|---|
| Gap at a primary's death, 2 ms, of 152 controllers | 1.0 | 1.14 | 1.33 | 1.64 | 1.75 |
| The same at 10 ms, of 172 | 1.0 | 1.03 | 1.30 | 1.48 | 1.50 |
| The same at 100 ms, of 97 | 1.0 | 1.03 | 1.04 | 1.05 | 1.05 |
| Any gap at 2 ms, of 188 million, to the next tenth | 1.0 | 1.0 | 1.1 | 1.1 | **65.70** |
| Any gap at 10 ms, of 47 million | 1.0 | 1.0 | 1.1 | 1.2 | **14.44** |
| Any gap at 100 ms, of 2.8 million | 1.0 | 1.0 | 1.1 | 1.1 | **2.14** |
| From an input to its output at 2 ms, near faults and misses | 0.5 | 0.99 | 1.02 | 1.10 | 2.99 |
| Until a dead host's controllers have two standbys again | 3 ms | | | | 203 ms |

The limit of a gap is one period, since a takeover needs 0.35 of a period and three round trips, and the lead of 0.5 hides both. An input cannot be newer than that lead. A fill's limit is 60 images of 64 KB at 10 Gbit/s.

| The hosts' CPU | Cores | Limit | How the limit is counted |
|---|---|---|---|
| Computing the programs | 5.1 | 5.1 | The plant's own work |
| Computing vplc's own code | 3.5 | 0.9 | 6 µs for a 2 ms scan, [from its instructions](scan-roofline.md), and the same share for the others |
| Sending and receiving | 2.7 | 0.7 | The drill's `floor_us`: the same datagrams by bare system calls, in batches of 12 |
| Captures, the API, events and the log | 1.3 | 0.4 | [The estimate](scan-roofline.md) for the disk and for waking |
| Waiting for the next scan or datagram, by polling | 10.1 | | |
| Waiting for the disk | 0.02 | | The machine's iowait, in a second run. It wrote 15 MB a second, and no scan waits for it |

So the hosts work for 12.6 cores where 7.1 would do, which is 1.8 times the limit. The simulated field takes 6 more, and the checker 1.

**The deaths are not the tail.** The last gap at a death is within twice the limit. The long gaps came when many lanes stood still together:

- 83% of the misses at 2 ms are in three episodes, in which 60 to 90 lanes and all six threads of the field stalled, for up to 119 ms. That is the machine, and no copy was running.
- The plant then makes it worse. The longest gap had a floor of 3.62 periods by the drill's count, 8,776 of 15,712 misses had one under 1.5, and there were 4,401 takeovers with no fault.
- The other 40 episodes had 2 to 53 lanes stalled for 2 to 33 ms. 38 of all 43 came in the first 52 s, and the other five had 69 misses.
- In a second run of 30 s, under a profiler, the hypervisor took 0.3% of the CPUs' time. This machine also hands freed memory back to its hypervisor, which is a suspect for the stalls.

The hosts mostly wait, and the tail is in how they coordinate after a stall. So that comes first, then the wait before a claim, and the cost of a scan last.

## At 1fcb4908

The question for a machine of its own: after the work on storms and on late claims, where does the time go at full size, starts included?

This is one run of 120 s with 20 kills (seed 21175), on a virtual AMD EPYC of 32 cores that ran nothing else. Its hypervisor took 1.6% of the CPUs' time, and the canary saw 762 machine stops. No output was wrong, and **1,328 couplers tripped.** The machine differs from the first table's, so the two do not show a gain. [Alternated runs](figures-0.8.0.md) do that.

| Phase | Limit | Half | 90% | 99% | Last |
|---|---|---|---|---|---|
| From `vplc up` until a host's controllers are protected, in s, of 30 hosts | Not counted | 4.79 | 5.67 | | 6.24 |
| Gap at a primary's death, 2 ms, of 147 controllers | 1.0 | 1.06 | 1.16 | 1.35 | 1.40 |
| The same at 10 ms, of 171 | 1.0 | 1.03 | 1.15 | 1.31 | 1.31 |
| The same at 100 ms, of 99 | 1.0 | 1.02 | 1.03 | 1.04 | 1.04 |
| Any gap at 2 ms | 1.0 | | | 1.1 | **4.37** |
| Any gap at 10 ms | 1.0 | | | 1.1 | 1.78 |
| Any gap at 100 ms | 1.0 | | | 1.1 | 1.15 |
| From an input to its output at 2 ms, near faults and misses | 0.5 | 0.99 | 1.01 | 1.06 | 2.98 |
| Until a dead host's controllers have two standbys again | 3 ms | | | | 270 ms |

The hosts' cores were 4.0 for the programs, 3.0 for vplc's own code, 2.8 in the kernel, 1.0 in the background and 11.3 polling. With the first table's limits that is 10.8 cores of work where 6.0 would do. The machine waited for its disk for 0.1% of its time.

**What stands in the way:**

- 99.99% of gaps at 2 ms are under 1.4 periods, and no death reached 1.5. The rest is in stalls, where the drill counted 1,648 misses as avoidable and 5,467 takeovers with no fault. [Standbys still trip more than none](amplified-storms.md) in a storm.
- A scan costs four times the bare system calls in the kernel, and over three times its instructions in own code, with [a flat profile](scan-roofline.md).
- Second standbys come back at the pace of fills, far from the link's limit. No output waits for that.
- A start has a tail of a tenth of its time. What fills its first 4.8 s was not measured.

[Thirty machines](thirty-machines.md) has the same table with one host to a machine.

## At f949f291

This is release 0.8.0 but for its last mends, in one run of 120 s with 20 kills (seed 9457), on a virtual AMD EPYC of 32 cores that ran nothing else. Its hypervisor took 0.1% of the CPUs' time, and the canary saw 21 machine stops. No output was wrong, and **5,949 couplers tripped.** [Three runs on a quieter machine](figures-0.8.0.md#twenty-kills-at-the-release), with no recording, had no trip.

| Phase | Limit | Half | 90% | 99% | Last |
|---|---|---|---|---|---|
| From `vplc up` until a host's controllers are protected, in s, of 30 hosts | Not counted | 4.78 | 5.11 | | 7.22 |
| Gap at a primary's death, 2 ms, of 135 controllers | 1.0 | 1.05 | 1.08 | 1.13 | 1.17 |
| The same at 10 ms, of 167 | 1.0 | 1.03 | 1.15 | 1.27 | 1.27 |
| The same at 100 ms, of 99 | 1.0 | 1.02 | 1.03 | 1.04 | 1.04 |
| Any gap at 2 ms | 1.0 | | | 1.1 | **14.79** |
| Any gap at 10 ms | 1.0 | | | 1.1 | **2.85** |
| Any gap at 100 ms | 1.0 | | | 1.1 | 1.20 |
| From an input to its output at 2 ms, near faults and misses | 0.5 | 1.00 | 1.00 | 1.03 | 2.85 |
| Until a dead host's controllers have two standbys again | 3 ms | | | | 213 ms |

The hosts' cores were 3.6 for the programs, 2.3 for vplc's own code, 2.4 in the kernel, 0.9 in the background and 12.8 polling. With the first table's limits that is 9.2 cores of work where 5.6 would do, or 1.6 times the limit. Waits for the disk were not measured again.

**What stands in the way** is still the tail, and not the deaths. No death reached 1.3 periods, and 99.99% of all gaps at 2 ms are under that.
The drill counted 3,678 misses as avoidable, and 637 takeovers with no fault. The script keeps no report, so we do not know which stalls were behind this run's long gaps. This machine [paused every 120 s](figures-0.8.0.md#fifteen-minutes) in the next run, with gaps of up to 12 periods. [Others were traced](lane-stalls.md#stalls).

# The reference plant on 30 machines

## The question

With one host to a machine, what is the shortest period that the reference plant holds through 20 silent deaths, a partition, a loss of power and a rolling upgrade from 0.7.0?
And how far is that from the network's own floor? One machine cannot tell. There all hosts share a kernel, a clock and a disk, a datagram takes microseconds, and a killed process keeps its unsynced writes.
The [last such runs](performance-to-0.5.0.md#30-hosts-on-30-machines) were of 0.4.0, which held 30 ms through seven deaths, and nothing under 40 ms through more.

The smallest plant of machines that answers it has 30 for the hosts, six for the fields, whose simulation needs the CPU, and one for the clients and etcd.

## The machines

The hosts had virtual machines of 2 cores, and the fields of 4. Their network is a software tunnel that shares those cores, with an MTU of 1,500, no multicast and round trips of 1.4 to 1.8 ms.
**They were noisy.** The hypervisor took 4 to 11% of a CPU from the median host, and up to 110% from the worst. Which were worst changed from run to run, so replacing them would not have helped.

Each run is one `vplc drill --at` of commit ff768755, but the upgrade, which had this entry's changes to the drill. `bench/machines.py` sampled every machine, and made the tables.
A random kill needs four of the longest periods, and a host's turn in an upgrade about five. So the last four runs gave the two slower classes 200 and 400 ms, which is more load than a stretch would.

## The answer

**100 ms held 20 deaths, the upgrade and both losses of power with no trip. No period would have held the partition.** No run had a wrong output, an order violation or a lost count, and every scan was checked.

| Periods, ms | Faults | Verdict | Longest gaps, in periods | Misses, and those in a pause | Trips | Unprovoked takeovers | Longest pause, and stall of a machine, ms |
|---|---|---|---|---|---|---|---|
| 20, 100, 1,000 | 20 kills in 90 s | late | 10.81, 1.58, 1.06 | 14,154, 13,826 | 7,170 | 1,558 | 142, 56 |
| 40, 200, 2,000 | 20 kills in 160 s | late | 11.67, 1.68, 1.06 | 3,776, 3,601 | 2,812 | 1,763 | 251, 98 |
| 50, 200, 400 | 20 kills in 60 s | late | 3.20, 1.48, 1.15 | 27, 21 | 9 | 588 | 214, 59 |
| 100, 200, 400 | 20 kills in 60 s | **held** | 1.36, 1.20, 1.11 | 0 | 0 | 1 | 146, 22 |
| 100, 200, 400 | A rack cut off for 6 s, a rack's power lost, then all hosts' | late | **60.04,** 1.45, 1.16 | 83, all in the cut | 83 | 499 | The cut, 63 |
| 100, 200, 400 | 30 hosts upgraded from 0.7.0 in 132 s, and the commit | late, by 70 outputs with old inputs in a pause | 1.96, 1.24, 1.19 | 0 | 0 | 287 | 228, 89 |

After all hosts had lost their power and their unsynced writes, the last controller was resumed 19 s after the cut, of which the hosts were off for about 6. That time is excused.
One more run did not begin, since the machines had been given too little time to compile. Another lacked its description, by a fault of our script.

### The network's floor

A takeover needs three round trips, or 5 ms here, within the 0.65 of a period that the suspicion leaves. So a network with these round trips and no pauses could hold 8 ms.
Its pauses set the real floor. A field that hears nobody for a period and a half trips, whatever the hosts do. A pause of one path costs less, since another copy then sends the frames.

| In the run at 50 ms | Count | Half, ms | 90% | 99% | Longest |
|---|---|---|---|---|---|
| A machine hears no other | 1,395 | 13 | 18 | 29 | 79 |
| One path pauses | 21,397 | 18 | 35 | 85 | 244 |
| A machine stands still | 287 | 16 | 28 | 47 | 59 |

The longest silence of a whole machine was 36 to 79 ms in the four runs with kills. That allows 24 to 53 ms, so **the 100 ms that held are two to four times this network's floor, and the 50 ms that nearly held are at it.**
The 30 ms of 0.4.0 were on a quieter day, with pauses of 63 and 74 ms. These runs cannot say whether the product has got better or worse at that.

## Where the time goes

This is the run that held. A machine has finished a phase when the last of its controllers has. Each kill counts once for each host that took over from it.
The limits are estimates. Of the last column, the slow machines and the stall are measured, and the rest is inferred.

| Phase, at 100 ms | The limit, ms | Half | 90% | The last | Why the last was last |
|---|---|---|---|---|---|
| Start: the process runs | 30, to load 22 MB | 106 | 247 | 263 | A slower machine |
| Start: its primaries have all standbys | 300: three periods to admit couplers. The 3.9 MB of states take 100 of those | 846 | 1,107 | 1,630 | The same three machines. |
| Takeover: from the death to outputs of a new primary | 50 to 150, since the next scan is not due before | 122 | 144 | 154 | The kill came just after a scan |
| The same, as a controller's gap | 100 | 104 | 108 | 121 | Three round trips on a busy tunnel |
| Re-protection: both standbys are back | That takeover, and 15 to send seven images at 300 Mbit/s | 196 | 264 | 300 | The same kills. The hosts' log, which timed this, looks only every 100 ms. By the drill's own count the longest took 124 ms |
| A scan, from sample to output (typical, slowest 1%, worst) | 100, by design | 99.9 | 105.4 | 135 | A stall of a field's machine at 23.8 s |

So a takeover costs 4% of a period in the median, and the tail is the machines'. These are the milliseconds in each second that the median host's machine spent, of its 2,000, in the run at 50 ms:

| | In the start | While measuring | The worst machine then |
|---|---|---|---|
| Lanes: scans, records, and the kernel's part of sending | 202 | 92 | 162 |
| The host's other threads: its start, API, history and disk | 212 | 53 | 87 |
| The drill's probes and recorder | 52 | 52 | 97 |
| The rest of the busy time, which is mostly the tunnel | 456 | 261 | |
| Waiting for the disk | 15 | 9 | 19 |
| Taken by the hypervisor | 129 | 113 | 1,107 |
| Idle, waiting for the next period or an answer | 891 | 1,430 | |
| Besides, lanes that were ready and waited for a CPU | 50 | 8 | 194 |

**The machines mostly wait, and their network costs nearly twice what the plant does.** The worst, `host28`, lost over half of its time to the hypervisor, and had the three longest stalls.
So what stands in the way of a shorter period here is not in the product: 95% or more of the misses at 20 and 40 ms overlap a pause. Of the 27 at 50 ms, six do not, and are not explained.

## The partition

The cut reached the links one by one, over about 0.25 s. `host25`, in the rack that was being cut off, was the first standby of several controllers. It lost their primary and its own sibling first, and still had the field.
To it that looks like two deaths, so it claimed, and won. It ran alone for seven scans, and then lost the field too. The two healthy copies lacked those scans, so they could not go on. All 83 couplers stayed safe until the cut ended.

That is [KB17](bugs/kb17-staggered-cut.md), which a third host was thought to make rare.

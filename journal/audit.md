# Auditing from outside

[The last section](#the-full-plant-before-060) has the newest check, and [another entry](scale-runs.md) has each run on 30 machines. The others are of earlier releases and smaller plants.

## Links, and the last builds of 0.4.0

The audit gained a listener that spoils its own copy of a linked value. That and the runs on 30 machines found these:

| Found | Afterwards |
|---|---|
| The first scan after a takeover has no news, so it ran on what the program had left in a linked variable, with the link valid. The built-in checker exempted such scans | Mended up to 256 bytes at first, and then [for any size](links.md#a-variable-that-is-overwritten) |
| `vplc verify` said `not shown` once a controller with no couplers had moved between machines | Mended |
| It gave 12.3 s for the return of all standbys, where the hosts' logs gave 0.56 s. An owner had been deposed, and got the controller back later | Mended |
| `vplc resume --force` advised a resume for 8 of 132 controllers, whose woken copy gave up during the call | Mended. The client had chosen its verb only once |
| A host that had built a program itself could not restart on a full disk, once a deploy had shipped the same code. Seed 982 found it | Mended |
| After a rack died, two members outbid each other from epoch 17 to 161 in 0.4 s, though they could reach each other. One had won with no pledge, and their field was slow | [Mended](rare-failures.md#duels-on-a-slow-field) |

On f6c08ba, seeds 9800 to 9836 had 943 faults, 8.0 million outputs, a longest unexcused gap of 1.68 periods, one unexcused trip and no finding. On 628dae3 and a busy machine, seeds 981 to 985 with `--network` had that full disk, and 13 `slow_status`.

## The final build of 0.4.0

On 00f92f5, seeds 9900 to 9925 and 9930 to 9959 each ran once, with `--faults 90 --seconds 130`. Seeds 9956 to 9959 drew only from the cuts, `overlap`, `alone`, `rack` and `troubled_drain`.
Those 56 runs had 1,342 faults, 19.5 million outputs, 357,980 reads, 396,829 writes and restores, and no unexcused trip. The gap of 1.81 periods came between faults, in a medium plant. The longest in a fault was 1.68, at a rack's death.

**Seed 9922 with `--network` failed, with 908 `lost_write` and 890 `not_once`.** All are of one ledger, and follow from two writes:

1. A `blackout` sent SIGTERM to all hosts. The last one ran that ledger alone for a few scans, and confirmed writes in cycles 2078 and 2080 with `copies` 1.
2. The audit put back that host's disk from before the fault. It does not print which of its three ways it spoils a disk, so that was found by replaying its random draws,
   which also gave the hosts' order of starting and the next fault's target.
3. `vplc resume` restored cycle 2076, and said that any later scans were lost. It named no disk, since an old one looks sound.

The ledger counts its writes, so it was one behind from then on, and every later sight of it was a finding. The manual states this limit, and seed 9615 below was its like with a damaged disk.
The audit does not excuse it, and was left so: it can fail in this way whenever a `blackout` spoils the disk of the host that stopped last.

`test_whole_plant.py` passed with `VPLC_ROUNDS=3` and seeds 9926 to 9929, the last three with cuts. Links lapsed only when two hosts failed at the same moment.

## Seed 9922 on 0.5.0

It ran twice with `--network`, on the last builds of the protocol, and found nothing. Both runs had the `blackout`, which 0.4.0 failed. The longest unexcused gaps were 1.68 and 1.20 periods.
A run before those reported gaps, by [a bug in the audit](bugs/audit-mistook-kinds-of-fault.md) that also gave it other faults.

## Three copies on separate machines

On one machine a round trip is microseconds, so rules about lateness rarely fire. On 30 VMs whose tunnel pauses for 10 to 60 ms they fire all the time, and the first runs found what the drills had not.

| Found | On | Afterwards |
|---|---|---|
| A standby that was cut from the fields stayed first in line to send frames, since only its acknowledgements were timed: 54 trips | b87b1bb | Mended. The same cut had no trip on bb0fe85 |
| A late but live standby was dropped, and the other stalled before a new one was paired: 27 trips | b87b1bb | Not seen again |
| Both standbys claimed at once when a rack died. The rack's death cost 68 trips | b87b1bb | Not seen again |
| An owner that woke after 33 s said `protected`, and a forced resume then advised a resume | 7b62a7f | Mended. The last run did not meet the same timing |
| 108 of 948,000 simulated histories failed, ten by losing a controller | f38d13f | 36 of 1,176,000 on bb0fe85 |

The expectation was that a second standby would lower the stretch that holds. It did not. It cut degraded scans by 4 to 30 times, but a claim still takes round trips,
and on this network those take most of a 40 ms period. Single runs cannot rank one standby against two for trips: the noisy VMs changed from run to run.

Three runs went wrong:

- The first power cut emptied the description and the keys, which had been copied without a sync, so no host came back. It also emptied the cache and the unpacked revisions, and a host did start from those.
  Before the cut, that run's deploy had 16 trips, at a stall with a kill.
- A run at stretch 15 with two standbys began after its measuring had, so `vplc verify` refused it. The audit counted 5 trips.
- The first mixed run was judged with the fields' clocks scaled to the clients', which shortened some waits to just under the watchdog time. The audit then counted 81 trips, and `vplc verify` 149. The table has the latter.

## Builds of release 0.4.0 on one machine

Small plants on 4 cores each, with `--network --faults 90 --seconds 150`.

| Commit | Seeds | Faults | Outputs | Reads | Writes and restores | Backups | Longest unexcused gap | Unexcused trips | Findings |
|---|---|---|---|---|---|---|---|---|---|
| bb0fe85 | 9700 to 9739 | 1,305 | 9.1 million | 267,169 | 389,930 | 25,519 | 1.32 periods | 0 | `not_drained`, in seed 9731 |
| 7b62a7f | 9600 to 9637, for 170 s | 1,360 | 10.1 million | 298,049 | 440,182 | 28,378 | 1.68 periods | 0 | `lost_write`, in seed 9615 |

- **`not_drained`:** a host was killed during its drain, came back with no copy, and was drained again. The status still listed it as a standby of three controllers with a period of 2.5 s.
- **`lost_write`:** all hosts were stopping. The last confirmed a write with `copies` 1, and its disk was then damaged. `vplc resume` restored an older state, and did not mention that disk.

## Release 0.3.0 on 30 machines

The [reference load](../docs/internals/reference-load.md) on commit `24693d4`, run as in [Several machines](../docs/machines.md). The 30 hosts, six fields and three etcd
members each had a 2-core VM. The network is a software tunnel that shares those cores, with a 1,500-byte MTU and round trips of about 2 ms, so every period is stretched.
The [audit](../docs/internals/promises.md#the-audit) added its witness to every program, and 32 ledgers whose couplers had another VM. From one more, its clients read
and wrote those and 28 other controllers over TLS.

**Every promise held at stretch 20**, which makes the periods 40 ms, 200 ms and 2 s. **Deadlines were missed at 17 and at 15.** No run had a wrong output,
an order violation or a lost confirmed write. Each column is one run of 325 s.

| | Stretch 20 | Stretch 17 | Stretch 15 | Stretch 15, `lead = 0` |
|---|---|---|---|---|
| `vplc verify` | Held | Late | Late | Late |
| Scans, all checked | 2,222,645 | 2,614,742 | 2,963,321 | 2,963,840 |
| Longest [gap](../docs/internals/checking.md#measures) at the shortest period, in periods | 1.75 | 3.53 | 2.02 | 4.24 |
| At the middle one, and the longest | 1.38, 1.21 | 1.53, 1.20 | 1.47, 1.21 | 1.41, 1.37 |
| Trips | 0 | 158 | 0, and 22 at start-up | 677, and 192 at start-up |
| Outputs past the input age | 0 | 26 | 36 | 1,033 |
| Unprovoked takeovers | 464 | 3,347 | 2,933 | 3,372 |
| Outputs checked by the audit too | 32.7 million | 38.4 million | 43.5 million | 43.5 million |
| Its reads | 14,609 | 14,939 | 16,348 | 14,698 |
| Its confirmed writes and restores | 27,900 | 28,052 | 31,444 | 27,684 |
| Its findings | None | 158 gaps | None | 677 gaps |

The audit recomputes only the output words that do not depend on inputs. A separate program, which is not in this repository, judged the raw events with the clocks aligned by a UDP probe. It counted the same trips and old outputs.
Every unflagged output had been held by a standby first, and no coupler held an output past its watchdog time.

Each run had these faults, and no controller needed a resume:

- One host lost power, and came back an hour behind. Another's clock was stepped an hour forward, and one field's 37 s back.
- One host was cut off from everything, one was frozen, and three were killed silently. The ledgers had a force meanwhile.
- One was cut from the other hosts only, for 8 s. Some controllers ran degraded until that healed. The longest re-protection of a run was 8.6 to 12 s.
- A host was drained, which took 6 to 9 s, restarted and put back in service.
- Two deploys changed all 632 programs, each with a host killed. The first added 40 couplers, and the second removed them. They took 47 to 64 s.
- A host was cut off, had its record saved, and was destroyed. A deploy replaced it.
- etcd was down for 15 s. A deploy was refused, and a host was killed and rejoined meanwhile.

`vplc status` took at most 0.82 s in 105 calls during the run at 17. Timed from the clients' busy process on their machine, some calls took over a second, and one 2.3 s.

| Shorter run | Result |
|---|---|
| Stretch 10 with no witness or ledger, for 40 s with three kills | Late: 160 trips, 50 more at start-up, and 664 old outputs |
| The same with `lead = 0` | Late: 8 trips at start-up, and 12 old outputs |
| Stretch 20, for 30 s. A host is destroyed without warning, and its record with it | 114 trips at start-up, and none later. `vplc verify` says `not shown`, having checked 298,591 of 309,442 scans. The audit checked every output, and found nothing |
| Stretch 20. All hosts lose power, and with it their unsynced writes | Every coupler went safe, and stayed so until its resume. `vplc resume --lost`, which then took 4 at a time and now takes 24, had done 601 of 632 controllers after 38 s, when the run ended. The record has 534 of those restarts, and the audit found no loss that the command had not named. `vplc verify` says `held` if its `both` faults last to the end. When they ended 14 s earlier, it counted 59 later resumes as `lost_count` |

### What failed

**The lead does not lower the stretch that holds here.** The network's pauses set it, and the probe saw one on a machine concerned in all but one of the 22 episodes of lateness.

| Pause | Effect |
|---|---|
| Of a field's link, for 12 to 64 ms | No standby and no lead helps. It caused all 160 trips at stretch 10, and about 260 of the 677 |
| Of most hosts' links, for up to 41 ms, while they compile a deploy on the tunnel's cores | Most of the other trips with `lead = 0`. With the lead, none at stretch 15 and 59 at 17 |
| Of one host's link, for 17 to 36 ms | The other 99 trips at 17 |

- **Old outputs come from a late answer.** A scan that lacks a segment's answer to the last one uses those inputs again, so its outputs there are two periods old, and any
  delay takes them past the limit. The worst output of each of the 15 episodes that had old ones was traced, and all were of such a scan.
- **The lead can cost a deadline when a primary's link is slow.** In 71 of those 99 trips, the standby had the scan, and its acknowledgement was late. The primary claimed
  before the standby sent the frames, which the couplers then did not apply. The claim's two slow round trips outlasted the watchdog.

Two failures of earlier builds were not repeated, but their causes remain:

- **With etcd on three of the fields' machines, four of six deploys tripped couplers**, 1,700 times in all and only on those machines. The likely cause is that all
  machines fetch a revision at once. That was commit `9b33577`, before revisions were compressed.
- **One controller stood safe for 10 s**, until a partition healed. Its standby lost its partner a moment before it lost the field, took
  over, and released one flagged scan that the former primary lacked. That is a [known limit](../docs/internals/promises.md#failures-that-stop-nothing). It
  happened in none of the eight times that the runs above cut a host off from everything.

## Release 0.3.0 on one machine

On [machine A](../docs/performance.md#method), with the reference load at its true periods. **No wrong value, order or safe state was found in any run. All but one missed promise 3 at 2 ms.**

**The newest, 9501, missed it at 2 and 10 ms: in the deploy, in other faults and between faults.** The audit judged all 603 controllers, with 6,014 reads, 5,785 writes and restores, and 265 backups.
Its only other finding was one `slow_status`, of 1.70 s. `vplc verify` compared 98 million outputs of 6.7 of the 8.3 million scans, and found none wrong.
Its verdict was `not shown`, since the recorder fell behind and left [holes](../docs/internals/checking.md#holes).

**Run 9401, of the same commit, is incomplete.** A time limit stopped the plant when the deploy had changed 279 of 603 controllers.
Another stopped the audit when it had judged 195 controllers, all of 2 ms, and no ledger. `vplc verify` compared 120 million outputs of 8.0 of the 10.1 million scans, and found none wrong.
Its verdict was `not shown`, since the hosts' record was incomplete.

```sh
run="python3 tests/audit/run.py --full --record-limit 16000 --in-order --faults 80"
kinds=kill,freeze,one_way,old_disk,kill,isolate,drain,empty_disk,split,kill,deploy
sudo $run --seed 9501 --faults 11 --record-limit 40000 --network --kinds $kinds
sudo $run --seed 9401 --seconds 42 --network --kinds $kinds
sudo $run --seed 9301 --seconds 46 --network --kinds $kinds
$run --seed 9302 --seconds 46 --kinds kill,kill,freeze,empty_disk,drain,kill,old_disk,kill,rewire,kill,troubled_drain
```

Each run had kills and drains. The newest comes first.

| Commit, seed | Length | Other faults | Kills that count | Outputs | When | Longest gap at 2, 10 and 100 ms, in periods | Trips |
|---|---|---|---|---|---|---|---|
| fd23d8d, 9501 | 73 s | A freeze, cut links, an old and an empty disk, a deploy | 4 | 124 million | In the deploy | 18.95, 3.75, at most 1.05 | 6,034 |
| | | | | | In 3 of kind `kill` | 9.11, 2.54, 1.27 | 696 |
| | | | | | In `one_way`, `old_disk`, `isolate` and `drain` | 9.08, 1.91, 1.36 | 3,539 |
| | | | | | In 3 other faults | 1.50, 1.32, 1.30 | 0 |
| | | | | | Between faults | 7.34, 2.03, at most 1.05 | 1,907 |
| | | | | | At the start | Excused | 180 |
| fd23d8d, 9401 | 87 s | The same | 6 | 116 million judged | In the deploy | 27.96, and not judged | 9,204 |
| | | | | | In `old_disk` | 5.05, and not judged | 147 |
| | | | | | In `split` | 4.08, and not judged | 31 |
| | | | | | In 8 other faults | 1.76, and not judged | 0 |
| | | | | | Between faults, with the forced stop | 359.14, and not judged | 215 |
| 24693d4, 9301 | 51 s | The same | 7 | 85 million | In the deploy | 11.08, 1.21, 1.20 | 1,999 |
| | | | | | In 11 other faults | 1.39, 1.35, 1.37 | 0 |
| | | | | | Between faults | 1.46, 1.48, 1.06 | 0 |
| 24693d4, 9302 | 51 s | A freeze, an old and an empty disk, `rewire` | 10 | 84 million | In `rewire` | 24.26, 1.33, 1.20 | 68 |
| | | | | | In 12 other faults | 1.50, 1.26, 1.24 | 0 |
| | | | | | Between faults | 4.31, 1.26, at most 1.05 | 5 |
| fdc71ca, 9105, `lead=0` | 39 s | None, and `--watched 0` | 12 | 63 million | Throughout | 1.62, 1.98, 1.40 | 0 |
| fdc71ca, 9105 | 41 s | The same, four minutes earlier | 8 | 64 million | Throughout | 8.07, 2.04, 1.26 | 43,139 |
| fdc71ca, 9104 | 60 s | An old disk, a deploy | 8 | 101 million | Throughout | 20.94, 2.32, 1.22 | 19,898 |
| fdc71ca, 9103 | 74 s | As in 9101, with a rack and no deploy | 9 | 128 million | Throughout | 10.92, 2.14, 1.25 | 11,245 |
| 25a7d16, 9102 | 100 s | `rewire`, a deploy | 5 | 180 million | Throughout | 27.99, 1.98, 1.24 | 22,664 |
| 25a7d16, 9101 | 69 s | Freezes, cut links, SIGTERM, three kinds of bad disk, a deploy | 6 | 105 million | Throughout | 5,102.63, 1.76, 104.20 | 7,257 |

- **A deploy on the plant's own machine stalls it.** In 9301 and 9302 that was one episode, within 1.5 s of the command's start and before any host had taken up a revision. It stalled
  17 lanes and all six field threads in 9301, and seven lanes for up to 51 ms in 9302. In 9401, the four largest episodes of the deploy came in its first 8 s, with up to 50 lanes stalled, and stalls of up to 34 ms.
  In 9501, the largest came within 0.6 s of the start, with 12 lanes stalled for up to 27 ms. Most trips of 9102 and 9104 also came during deploys.
- **The misses of 9501 came on a beat of 100 ms, whose cause is not known.** Of its 21 episodes at 2 ms, 17 began within the same 7 ms of that beat, with up to 28 lanes stalled.
  Run 9401 had no such beat.
- **The virtual machine slows down.** Its memory can halve its speed for 25 ms at a time, and it is paused for 1 to 3 ms every 120 s. Many misses of 9102 to 9104 came on a beat of 0.41 to 0.46 s, as did those of drills
  with no recording and with `lead=0`. So the two runs of 9105 show no effect of the lead. Between the faults of 9302, seven lanes and all field threads stalled for up to 6 ms.
  In the `old_disk` of 9401, 11 lanes and all field threads stalled for up to 1.8 ms. The causes of that stall and of the misses in its `split` are not known.
- **Other work takes CPUs.** In 9101, a real-time probe took 20 of the 32 for 10 s. Couplers went safe, and came back unattended. Apart from that, its longest gap was 4.11 periods.
  The audit's clients add load too, and [Performance](../docs/performance.md) has runs without them.

The table leaves out some misses. By `vplc verify`, which also counts old inputs, 10 ms controllers had gaps of 5.37 periods in 9401 and 2.07 in 9301. The ledger with
`on_standby_loss = "stop"` tripped once in 9301, and had a gap of 5.99 periods in 9501. `vplc verify` counted 12,363 trips in 9501, and 10,379 in 9401 with those of the forced stop.

Small plants with `--network` had no wrong value, order or safe state either:

| Seeds | Faults | Findings |
|---|---|---|
| 9502, on fd23d8d | 13, of as many kinds | None. The longest unexcused gap was 1.40 periods |
| 9503, on fd23d8d | 6 of `killed_deploy`, 2 of `rollback` | None. The longest unexcused gap was 1.20 periods |
| 9402, on fd23d8d | 9, of as many kinds | None. The longest unexcused gap was 1.35 periods. A first run ended `stuck` at its second fault, by an error of the audit that is mended: it expected a rollback when no earlier revision existed |
| 9303, on 24693d4 | 17, of as many kinds | None. The longest unexcused gap was 1.31 periods |
| 9201 to 9208, on earlier commits and a busy machine. Three had `lead=0`, `lead=0.7` or `release="by_primary"` | 137, of 35 kinds | One run had gaps of up to 3.82 periods between faults, and two had one `slow_status` |

In the last row's runs, the median from a client's sending a write to a coupler's applying it was 0.87 periods of 50 ms with `lead=0`, and 1.31 and 1.35 in two with the default.

On fd23d8d, `vplc simulate --seeds 94000001..94008000` failed none of its 72,000 histories, 8,000 of each [family](../docs/internals/simulator.md).

## The last check of 0.5.0

A model tester that wrote none of the code ran another's load script and checker on one machine. The checker found all 16 errors that were planted in a record.
Full size was 600 controllers, 30 hosts and 8,865 couplers, with periods stretched 20 times. Only 24 and 48 of those controllers had clients.

| | Six small runs | Full size | Full size, another seed |
|---|---|---|---|
| Faults | 212 | 23 | 14 |
| Confirmed writes | 35,909 | 17,775 | 27,641 |
| Reads | 32,259 | 15,537 | 16,708 |
| Outputs judged | 2.2 million | 22.7 million | 15.9 million |
| Gaps, each beside heavy loss, a split, several faults or the rack below | 12 | 2 | 4 |
| Resumes that were needed | 4, after two kills | 0 | 2, [after a rack's death](bugs/standby-stays-in-the-primarys-rack.md) |
| Writes that [counted twice](bugs/kb5-late-retry-counts-twice.md) | 9 | 0 | 0 |

No value was wrong, and no write or read was lost, torn or stale. Deploys, etcd, Modbus, MQTT, `latch`, `stay_safe` and full disks were not in these runs.
`vplc verify` counted 249 `lost_count` in the second large run. The 50 that it lists are at the resume after a power cut, which a recording alone does not excuse. The rest were not seen.

## Outages with one bad disk, before 0.6.0

A model tester that wrote none of the product wrote `tests/audit/run_outages.py`. The audit had put old logs back only in a way that 0.5.0 could notice, and after a resume a later write could hide the loss of an earlier one.
So each write now has its own slot, every slot is read after each outage, and a data folder is a link that can point to its old self again.

| Promise | Finding |
|---|---|
| A confirmed write survives, and is on two disks | `lost_write`, `unsaved_write` |
| A write enters once, however late its repeat, and a refused one never does | `not_once`, `wrong_reply` |
| No late start, restart or resume undoes a stop | `stop_undone`, `not_safe` |
| Nothing starts unasked from an old or initial state, and no read is old | `lost_count`, `stale_read`, `split_history` |
| A coupler gets rising cycles from one copy, or goes safe | `order`, `two_owners`, `superseded_run`, `stale_output` |
| A resume owns up to the cycles that couplers applied | `hidden_loss` |
| No old program returns after a deploy that succeeded | `wrong_program` |
| The plant comes back by the manual's steps. One host's restart needs no resume, nor does a clean stop on sound disks | `stuck`, `needed_resume` |

**The check can fail.** Release 0.5.0 failed all three runs of `--kinds missed_run --disks old`, of three outages each, with 232, 34 and 16 findings of `lost_write`. Two of them also had `stop_undone`.
For that release, a wrapper left out `vplc format` and the late starts, and made its own ids. Two runs before those found nothing, since the check had given every host a copied folder, which 0.5.0 doubts.

The new rules ran on one busy machine, with five controllers on 3, 4 or 6 hosts. The period was 50 ms, or 20 ms for seeds 43 and 44. A seed's last digit is its number of hosts.

| Build | Seeds | Runs | Outages | Confirmed writes | Reads | Stops | Findings |
|---|---|---|---|---|---|---|---|
| 6e7ea789 | 13, 14, 16, 23, 24, 33, 43, 44 | 10 | 267 | 30,289 | 35,060 | 919 | 2 `stuck` |
| 6e7ea789, only `sleeper` | 53, 54, 56, 63 | 4 | 43 | 3,763 | 5,033 | 149 | None |
| 6e7ea789, only `last_alone` | 73, 83, 93 | 3 | 23 | 2,906 | 4,147 | 111 | 7 `stop_undone` |
| 2fd06dfd | 73, 103, 104, 106 | 5 | 154 | 19,486 | 22,972 | 625 | 1 `stuck` |
| 170f729a | 203, 204, 206 | 3 | 111 | 11,878 | 13,987 | 389 | None |

**One stop was really undone.** The last host of three confirmed it alone, that host's disk went back, and `vplc resume --lost` ran the program with no warning.
[The manual](../docs/faults.md#what-survives) states this limit, and the check now excuses it. The disks look like those of a plain power cut, so only a resume that always begins stopped would end it.

The other findings were errors of the check. Seeds 23, 43, 73 and 103 passed once they were mended, and 83 and 93 were not repeated.

- Six times a resume lowered the count of a controller that stayed stopped. Only a rise now counts as `stop_undone`.
- The plant that gives the foreign disk was started amid a cut, and never came up.
- The operator waited for a standby on a host whose disk was still full.
- An old disk brought back a drain that had been undone. The status showed it, and the operator now undoes it again.

These runs had no etcd, links, Modbus or MQTT, changed no seats, and judged no deadline. A killed process keeps its unsynced writes, so only the one bad disk was ever torn.
This repeats the check in about four minutes, as root:

```sh
printf '%s\n' 3 4 6 | xargs -P3 -I{} python3 -B tests/audit/run_outages.py --network --hosts {} --seed 10{}
```

## Every client, stock devices and two networks, before 0.6.0

A model tester that wrote none of the product listed the manual's promises afresh, and wrote `tests/audit/run_mixed.py` with a checker of its own.
The plant has three hosts on two networks, and three controllers at 100 ms with `after_power_loss = "restart"` and a `watchdog` of 1 s.
One drives two Modbus devices, one drives two EtherNet/IP adapters, and one has only a link. Each scan folds the clients' values into a running hash, which every client and device sees.
The machine was overloaded three to six times, so no deadline was judged.

| Promise | Page | Finding if broken | Result |
|---|---|---|---|
| A released scan survives a takeover, and outputs are those of one fault-free run | faults | `split_history`, `wrong_output` | Held |
| A device has one writer, and no value goes back | devices | `two_writers`, `output_went_back` | Held |
| No one host, network or disk restarts a controller | faults | `needless_restart` | Held |
| A read is of one scan, and never older than an earlier one, by any protocol | api, scada, mqtt, opc-ua | `torn_read`, `stale_read`, `went_back` | Held |
| A confirmed write survives any crashes and one old or empty disk | faults | `lost_write`, `not_once` | Held |
| A repeated write enters once, a refused one never, and none after a later one | api, scada, opc-ua | `not_once`, `unasked_write`, `late_write` | Held |
| Captures have only scans that no takeover undoes, in order, across deploys | captures | `wrong_capture`, `split_history` | Held |
| Births, deaths and sequence numbers follow Sparkplug | mqtt | `sparkplug` | Held |
| The plant returns from a power cut with no resume, and `LOST_SCANS()` owns up | operations, library | `stuck`, `hidden_loss` | Held. At most 4 scans that a client had seen were lost, and none in a shutdown |
| A controller that was stopped, held, faulted or forced does not restart running | operations | `stop_undone`, `not_safe` | Held |
| After a trip or a start of the plant, only a reset releases `stay_safe` | devices | `lock_lost` | Held |
| No old program returns after a deploy that succeeded | deploy | `old_program` | Held |
| A link's value never goes back | links | `link_went_back` | Held |
| A deploy reports a fault of the new program | deploy | Found by reading its answers | **Broken, and fixed** |

| | Seeds 1 to 10 | Seeds 11 to 13, after the last fix |
|---|---|---|
| Faults, of 30 kinds | 432 | 171 |
| Confirmed writes: API, Modbus, OPC UA | 28,659; 10,830; 15,467 | 13,091; 4,351; 7,158 |
| MQTT commands, which have no answer | 22,773 | 9,482 |
| Reads and samples | 174,258 | 70,153 |
| Rows of captures | 202,448 | 74,919 |
| Outputs at devices, and those that a client's read confirms | 80,969; 80,830 | 31,387; 31,283 |

The checker found all 20 errors that were planted in one record. It was wrong once: in seeds 2 and 6 it took the resume of a faulted program for `lock_lost`, though a fault locks nothing.
It had also let any `vplc start` release a lock. With both mended, it found nothing in those ten records.

The older checkers found nothing either: `run.py --network` in 90 faults with seed 6101, and `run_outages.py --network` in 95 outages with seed 6104, both before the fixes. After them, `--unattended` found nothing in 60 outages with seed 6113.

### What it found

- **A deploy exited with 0 though its program had faulted.** While it waited for a frozen host, the others made the change themselves. It then counted no changed controller, and skipped its look for faults.
  A line with "changed: 0" gave it away, and one trial of four reproduced it. It now always looks. The count still leaves out what hosts changed.
- **Two pulled cables can trip a one-port device that a third host could reach.** In seed 11 the primary had only network b and its standby only a. The tie-breaker holds no copy, so the adapter in network a was safe for 7.5 s, until the repair. The manual now says so.
- A host that lost 80% of its incoming packets once tripped both Modbus devices. [It has several causes](lossy-host.md).
- When one host died, froze or was cut off, outputs paused for at most 2.0 periods, but for one kill with 3.4, where 3 are promised. The overload may explain that, and it was not shown to.

### What it did not cover

- The full plant, periods under 50 ms, deadlines, etcd, real hardware, and an OPC UA subscription.
- A killed process keeps its unsynced writes, so no power cut tore anything here.
- Fields, racks, rollbacks and reshaping were judged only by the older checkers. Tokens, the history, `latch` and a panel's `stop_value` were not judged.
- The program uses no device's inputs. Nothing checks that a saved capture is still there, or how soon a device goes safe.

This repeats the check in about five minutes, as root, after `scripts/install-opcua-tests` and a build. CI does not run it.

```sh
PYTHONPATH=tests/e2e:tests/mqtt:tests/opcua:.cache/asyncua/lib/python3.11/site-packages:/usr/lib/python3/dist-packages \
  .cache/asyncua/bin/python tests/audit/run_mixed.py record-11 --seed 11
```

## The full plant, before 0.6.0

A model tester that wrote none of the product listed the promises of the requirements and the manual, and only then read this entry. Nothing had yet judged these from outside:

- a status or a subscription's quality against what couplers did meanwhile;
- stock devices, two networks, stops or bad disks in a large plant;
- a power cut that loses unsynced writes together with a bad disk, or a disk that really fills, fails or hangs;
- `stay_safe` behind a field, a late reset, and whether a saved capture or a drain lasts.

`tests/audit/run_full.py` does. This repeats all of it in about ten minutes, as root, after a build. It wants a quiet machine with 32 CPUs, and loop devices.

```sh
python3 tests/audit/run_full.py --seed 1
```

A pass ends with `Planted errors found: 37 of 37` and `Verdict: nothing was found.` Status 3 means only findings that a slow machine can cause, and 1 any other.
The record then stays in the folder that it names, with every finding in `findings.txt`.

### The method

The plant is the reference load at stretch 20, with witnesses, and ten more controllers at 100 ms that drive 20 Modbus devices and ten EtherNet/IP adapters. All watchdogs are the defaults.
Each machine has a network namespace with a cable to each of two switches, so the API uses TLS. Each host has an ext4 file system in an image. A power cut shuts that down with no flush, and an old disk is a copy of the image.

Clients write, read, subscribe, capture, stop, start, force and ask for the status throughout. The busiest controller gets 300 times the calls of the idlest. They repeat writes late, send old starts during a stop, and send old resets after a trip.
A run has each of 24 faults once, in a seeded order. Seventeen are single, and excuse no pause of a coupler. The other seven end all hosts or both networks, and five of those also spoil the disks of three hosts that share no controller.

| Promise | Page | Finding if broken |
|---|---|---|
| No one host, rack, network, disk, drain or deploy stops a line | faults | `line_stopped`, `trip`, `gap`, `needed_resume` |
| A coupler gets rising cycles from one copy, as a run with no fault would give, or goes safe | faults | `order`, `two_owners`, `wrong_output`, `stale_output` |
| A device has one writer, and no value goes back | devices | `two_writers`, `output_went_back`, `wrong_device_output` |
| A confirmed write is on two disks, survives, and enters once. A refused one never does | api | `unsaved_write`, `lost_write`, `wrong_setpoint`, `not_once`, `refused_write_entered` |
| Reads, subscriptions and captures give only scans that no takeover undoes, in order | api, scada, captures | `wrong_read`, `wrong_stream`, `wrong_capture`, `wrong_saved`, `split_history`, `stale_read`, `went_back` |
| Retained values are whole after a shutdown, and up to a second old after a power cut | storage | `lost_count`, `old_state` |
| A stop or hold lasts until a later start, and outputs are safe if it says so | operations | `stop_undone`, `not_safe` |
| After a power cut only what may restart does, and not if it was forced | operations | `unasked_start` |
| Only a reset that was given after a trip releases its lock | operations | `lock_lost` |
| A force lasts until its release or a restart | operations | `wrong_force` |
| A drained host has no copy, and stays drained | operations | `not_drained`, `drain_undone` |
| The status and a tag's quality are true, and the status comes in a second | troubleshooting, scada | `false_protected`, `false_safe`, `false_up`, `false_quality`, `slow_status` |
| A saved capture lasts | captures | `capture_lost` |
| The plant comes back by the manual's steps | operations | `stuck`, `crash` |

After each run, `full_planted.py` plants one error for each of these findings in a copy of the record, but for `needed_resume`, `stuck` and `crash`, which the operator notes. One that is not found fails the run as `blind`.

### The runs

Until seed 11, other work kept the machine's load between 30 and 590 on its 32 CPUs. The check took 13 to 14 CPUs on average, and not the 8 that were planned: the lanes took 3, the field 1, and the API over TLS most of the rest.

| Seed | Hosts | Faults | Outputs at couplers; devices | Confirmed writes | Scans that clients got | Stops | Findings that were no error of the check |
|---|---|---|---|---|---|---|---|
| 1 | 30 | 23 | 29.4 million; 82,560 | 38,944 | 332,846 | 591 | `line_stopped`, `trip` and `false_protected` in one episode. Hidden locks. 5 `slow_status` |
| 2 | 30 | 23 | 36.0 million; 97,599 | 54,355 | 417,679 | 737 | 6 `slow_status` |
| 3 | 30 | 19 | 37.9 million; 104,182 | 49,778 | 411,278 | 760 | 7 `slow_status`, of up to 2.8 s. It ran out of time |
| 4, only single faults | 6 | 48 | 5.3 million; 13,430 | 25,588 | 116,086 | 406 | 1 `false_safe`, 2 `gap` |
| 5, only the others | 6 | 12 | 2.5 million; 6,472 | 19,959 | 88,930 | 365 | 3 `wrong_capture` |
| 6, on 24 CPUs | 30 | 13 | 28.6 million; 73,831 | 25,354 | 288,930 | 613 | `stuck`, one old status, 27 `slow_status` |
| 6, on 269d6338 | 30 | 2 | 19.6 million; 44,442 | 4,818 | 125,851 | 319 | **`stuck`, 37,825 trips, 2,283 `line_stopped`,** 253 gaps, 82 `false_quality`, 26 `slow_status` |
| 1, on 269d6338 | 6 | 24 | 5.2 million; 15,541 | 37,735 | 219,975 | 535 | 1 `slow_status`, of 1.06 s |
| 11, on 030809bb | 30 | 24 | 32.4 million; 88,270 | 51,534 | 395,482 | 886 | None, but it failed by an error of the check |
| 11, with the mended check | 30 | 24 | 33.6 million; 93,452 | 50,697 | 399,452 | 884 | 2 `slow_status`, of 1.40 and 1.15 s |

No run lost or doubled a write, undid a stop, started a machine unasked, or gave a coupler or device a wrong or older value. In seeds 2, 3 and the first 6, no single fault paused an output past its limit.
Only the last two rows are of the released code, and only they had the machine to themselves. In neither did a single fault trip a coupler or pause an output past its limit.
**No run of 30 hosts has ended with status 0.** The last ended with 3, for its slow statuses. `run_mixed.py` found nothing on that code, with seed 21.
Both runs of seed 11, and seeds 2, the first 6 and the last 1, found all 37 planted errors. Seed 3 missed two that were planted only by luck, which is mended, and the others lacked the faults or the calm for some.

### What it found there

- **A capture had a row that was no scan.** A standby recorded the state that a run begins from. After an orderly restart that has the old run's last cycle, with initial values for all that is not retained.
  This is fixed, and `FlightRecorders.AgreeOnEveryScanThatTheyShow` fails without the fix.
- **In seed 1, 38 controllers stood safe for 26 s, and the status called some `protected` with no alarm.** It began during one host's orderly stop, but on other hosts, whose CPUs were neighbours. Their slower lanes and their APIs stood still together.
  Other real-time work used those CPUs in the same minutes, which is the likely cause, and was not proved. It did not recur. [A host now raises an alarm](bugs/status-lags-or-leads.md) for such a lane.
- **A status can hide a lock for six scans, and show a stop that a takeover undoes.** [The first is open](bugs/status-lags-or-leads.md), and the check allows it. The second is fixed.
- A Modbus device paused for 3.2 and 3.9 periods while one cable of its primary lost packets, and did not trip. That misses the promise of three periods, by [a known bug](bugs/lossy-host-stops-devices.md), and the check reports it as a `gap`.
- In seed 6 on 24 CPUs, the hypervisor took 15% of all CPU time. Two hosts that shared their CPUs with others answered calls in 1 to 6 s, so the status showed the plant as whole only after the check's 90 s.
  One `GET /v1/status` was then 1.6 s old, since its 200 ms count from the end of a survey.
- **The second run of seed 6 collapsed on a full machine,** and did not recover in 90 s. Under 10% of the CPU time was idle, and the hypervisor took up to 18%.
  One of the field's CPUs was taken by real-time work for 30 s on end, perhaps the field's own, and the longest stops, of 26 s, came then. That fits [the known overload](bugs/kb27-slow-spell.md).
  Subscriptions at three hosts still said `good` over 4.5 s after the outputs had ended. Whether those hosts or the client had fallen behind was not traced.
  Lanes that stand still do not cause it. On three hosts, with a period of 50 ms and an interval of 100 ms, they alone were held for 6 s with `ptrace`, three times each way, with a subscriber at each host.
  With the primary's held, a standby took over, and no value stood for over 0.21 s. With all held, `stale` came 1.80 to 1.87 s after the last value, for a limit of 1.85 s that is looked at every 50 ms.
  A sample's age counts from before it was asked for, by the serving host's clock, so only a delay from there on can keep it `good`. The check's client notes all qualities after one line, though the lines that end them may wait unread.
- A host whose disk is full does not start if it must first unpack a new revision, and says so. A resume then waits for it, as for any silent host.

The check's own errors were these, and each was traced before it was mended:

- It took a reset for an old one, though its status was from after the trip. It missed a safe event with the same time as the last output.
- It expected outputs of a first scan that a stop, a power cut or the loss of both networks had forestalled.
- It called a restart unasked because of a force, though an operator had started the controller between two power cuts.
- It compared a device's output with the scan of the same number from before a power cut.
- It [dated a power cut 1.5 s late](changed-tests.md#the-full-check-dated-a-power-cut-late), and so doubted a true `protected`.
- It gave up a read after 20 answers of `busy`, and its switches flooded every port with the packets for dead racks.

### What it left out

- The true periods, etcd, links, faulting programs, reshaping, tokens, the history, `latch` and capture conditions. Modbus panels, MQTT and OPC UA are only in `run_mixed.py`.
- A coupler's events are the simulated field's word, and two output words that depend on inputs are not recomputed.
- The degraded flag in frames is not judged, nor that a standby held a scan before its outputs left, except that no kill lost one.
- All hosts share one clock, one folder of revisions and one cache of compiled programs.
- Tickets are counted once, at the end. A start under way, or a stop's confirmation, excuses a status near it, and an adapter is excused while any cable of its network is out or lossy.

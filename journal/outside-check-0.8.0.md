# The outside check of 0.8.0

A model tester that wrote none of vplc recorded what clients and devices sent and got under load and faults, and checked the record against the promises.
The program was a build of 0.8.0 in progress, so the check must be repeated on the release. This is the first of four checks. [The last](#the-fourth-check-shutdowns-presses-rooms-adapters-and-opc-ua) found wrong presses and false answers.

**In the first, no confirmed write was lost or doubled, and no output or value was wrong.** Two reports misled, once each: [a shutdown's](bugs/shutdown-misses-a-hosts-answer.md) and [an event](bugs/lost-is-told-after-a-start.md).

## The promises

| Source | Promise | How the record is checked |
|---|---|---|
| [Faults](../docs/faults.md) | Outputs leave only after a standby has their scan, or are flagged. With no copy they go safe | No unflagged output while all other hosts are dead. No count falls except in a resume |
| Faults | A coupler takes rising cycles from one copy | Every frame's cycle, epoch and host |
| Faults | Outputs are fresh within two periods, or safe | Gaps at each controller's first coupler in single faults. None is held past its watchdog |
| Faults | Outputs equal those of a run with no fault | Each scan carries a hash of its history, which the checker works out again |
| Faults | A confirmed write survives crashes and one bad disk, and is made once, in one scan | The program books each write with its scan |
| [Internals](../docs/internals/promises.md) | Reads, streams, panels, MQTT and links show one scan, and never go back | Each value is matched with its scan |
| Internals | Only `start` ends a stop, only a reset a lock. Forces and deploys outlive takeovers | Outputs and scans after each confirmed command |
| Internals | The status and the history tell what happened | Both are compared with the couplers' log and the commands |
| New | An upgrade stops no line and loses nothing, and a host can go back before the commit | All of the above, while hosts roll |
| New | After `vplc shutdown` exits with 0, outputs are safe and all is saved | No output is on, and no resume follows, also if the disks lose power at once |
| New | A write of TRUE to a `momentary` tag is one press, and is never left on | The program counts the scans with each button on |
| New | A panel's write is refused if another connection has written that value since its last answer | A has an answer, B's setpoint is confirmed, and only then does A send its own |

## What is weaker than in 0.7.0

This compares the manuals. The five main promises and that of confirmed writes are unchanged. Receipts, resumes after a stop on one disk, and stopped deploys promise more.

- **A number or text that an MQTT command names twice, with no pulse between, gets only its last value,** with an alarm. At most three pulses may overlap.
- A pulse of an output, or of a tag that a link takes, is refused.
- Panels get exception 6 in more cases.
- With `on_standby_loss = "stop"`, a long `watchdog` no longer rides through a wait for a standby.
- `after_power_loss = "restart"` needs an operator if one host outlived the others by half a second.
- A packaged host can take 15 minutes to stop. A deployed plant cannot go back to files. Rings of waiting links and some constructs of the language are refused.
- **Ten known issues became [assumptions](../docs/faults.md#what-vplc-assumes),** some after a partial fix: all disks put back, rival forced resumes, falling cycles, a device with no watchdog, a held request, a paused machine, a refusal that dies with the primary, a pulse in a takeover, a death after couplers reboot, and an outdated field. What remains of each still happens, so the shorter list of known issues is not all fixes.

## The runs

Each host had a network namespace and an ext4 disk of its own. Six controllers ran at 40 to 200 ms. Every seed was drawn at random and run once.
A roll begins on 0.7.0, changes one host at a time by a drain or a kill, takes one back and forth, commits, upgrades the field and deploys momentary tags. Faults come between those steps.
Each run had three hosts unless it says otherwise. The steps of a roll count as faults.

| Run | Seed | Faults | Confirmed writes | Outcome |
|---|---|---|---|---|
| Shutdowns, overloaded | 6740334 | 2 | 552 | Failed: stale streams, and no full status for 45 s |
| Roll, single faults, overloaded | 7368725 | 9 | 848 | Failed: stale streams |
| Several at once, overloaded | 9293930 | 8 | 1,247 | Failed: stale streams, and no full status for 45 s |
| No faults | 11062496 | 0 | 671 | Passed |
| Several at once | 1559137 | 28 | 1,683 | Failed by a mistake of the checker |
| Several at once, four hosts | 435238 | 22 | 1,502 | Passed |
| Several at once | 4530075 | 29 | 1,572 | Failed: a `lost` event after the start. Also a mistake of the checker |
| Several at once | 7084191 | 32 | 2,255 | Passed |
| Single faults and services | 9538643 | 51 | 2,198 | Passed |
| Shutdowns | 4094996 | 18 | 916 | Passed |
| Roll, single faults | 14268060 | 37 | 1,977 | Passed |
| Roll, single faults | 857581 | 55 | 3,015 | Passed |
| Roll, several at once | 2605908 | 25 | 908 | Failed by a mistake of the checker |
| Roll, several at once | 15158407 | 39 | 2,610 | Passed, with one needless exit 1 of a shutdown |
| 0.7.0 alone, no faults | 3793952 | 0 | 663 | Passed |
| 0.7.0 alone, deploys and several at once | 15386645 | 25 | 2,312 | Passed |

The 14 runs of 0.8.0 had 355 faults, 21,954 confirmed writes, 4,447 writes with no known outcome, 1,798 confirmed panel writes, 2,362 MQTT commands made, 346,587 coupler outputs and 165,288 device writes.
They also had 1,492 confirmed presses, 339 MQTT presses seen, 568 late setpoints of which none was made, and 27 shutdowns. Eight of those exited with 1, and in seven of the eight a host was killed meanwhile.

**The first three runs overloaded their three CPUs.** Most calls could not connect within a second, and the hosts' APIs starved while scans went on. No check of data or outputs failed in them.
A host of 0.7.0 took 27 to 28% of a CPU under a lighter load, and one of 0.8.0 took 29 to 40%, with presses and rival panels added. That is one sample, and no comparison of cost.
Later runs went two at a time, with half the rate of calls and bursts of 15 writes in place of up to 300. So **they are a lighter load than 0.7.0's check had.**

**The checker's mistakes** were mended, and the same records checked again. It took the resume of a faulted and stopped controller for a start.
It read `LOST_SCANS()` from after a later clean start, and the first mend of that read it from before the resume.

Findings that the manual allows, or that load may explain:

- Controllers with one standby needed a resume after two hosts were killed, as in 0.7.0.
- Two restores and three handovers were missing from the history. Each came just before all hosts went down and one disk was emptied or put back.
- MQTT devices got a needless `DDEATH` in four runs, during deploys or while the CPUs were full. It did not recur on either release once the machine was quieter.

## The checker can fail

26 errors were planted one at a time in the record of seed 1559137, seven of them for the new promises. It caught 24.
It missed a device that went back and a panel's mixed scan. Both checks are off for some seconds around a resume, and that record has 56. It caught both in the record of seed 4094996, which has none.

## Not checked

Periods under 40 ms, large plants, EtherNet/IP, OPC UA, wrong calendars, two disks that go back, Stop buttons, and presses for slow tasks.
An MQTT press has no answer, so the check shows only that none was doubled, left on or parted from its value.

## The earlier testers' scripts

Of 442 scripts, 387 passed on 145b84b2 in one run, on an overloaded machine. Of the other 55:

| Scripts | Result |
|---|---|
| 14 of OPC UA | They lacked their client, and passed once they had it |
| 3 | They passed when run again on a calmer machine: `flood_of_writes_defeats_distant_stop`, `abandoned_start_undoes_later_stop` and `protected_though_standby_gets_no_adapter_inputs`. The last shows its bug on 0.7.0 |
| 3 of rings | They no longer set up, since `vplc check` refuses their rings |
| 5 | They need a build of 0.5.0, and were not run |
| The rest | They show open bugs or do not set up. Four of them were tried on 0.7.0 too, and ended alike. The others were not compared |

## The second check: seats, periods, missing servers and healing

Another model tester that wrote none of vplc repeated the check on later builds of 0.8.0, with the promises below added. It too must be repeated on the release.

**No confirmed write was lost or doubled, and no output or value was wrong.** It found that [healing tells of a move before it is done](bugs/healing-is-told-before-it-is-done.md), and that [a start can hold up a change of period](bugs/start-during-a-change-of-period.md).

| Source | Promise | How the record is checked |
|---|---|---|
| [Reshaping](../docs/reshaping.md) | A controller moves to other hosts with all its values, and one server may fail meanwhile | Every earlier check, with a kill, a cut or a power cut during the deploy. Afterwards no copy is on an old host |
| Reshaping | A period changes with no stop, and timers go by the time that has passed | The timer's step is the deployed period, and it keeps to the couplers' clock |
| [Faults](../docs/faults.md) | One missing server holds up no resume or restart | Each controller confirms a write on two disks without it. Then the power fails again, and another one is missing |
| [Healing](../docs/healing.md) | Seats leave a host that is gone, with no operator and no etcd | Four of seven hosts die one by one. Each controller must then confirm a write |
| Healing | Deploys and starts work as before | On the three that are left: a deploy, a rollback, a shutdown, `deploy --stopped`, and power cuts with a disk emptied or put back |
| Healing | Hosts that were healed away start no old state | After a power cut only those four boot, and get `vplc resume --lost --start`. It refused all six controllers |
| Healing | A drained host keeps its seats, and one that returns gets its own back | The status, after a kill, a freeze, an old disk or a minority's partition |

Controllers ran at 40 to 400 ms, and `heal_after` was 0.5 to 2 s. Up to three plants shared three CPUs with a full CI run. Each seed was drawn at random and run once. Four deaths in a row, with what follows them, count as one fault.

| Run | Hosts | Seed | Faults | Confirmed writes | Outcome |
|---|---|---|---|---|---|
| Several at once | 4 | 1518715 | 21 | 2,099 | Failed by a mistake of the checker |
| Moves and periods | 5 | 10655147 | 13 | 1,642 | Failed: a start held up a deploy. Also mistakes of the checker |
| Periods, with no stops | 4 | 8275770 | 10 | 1,111 | Passed |
| One server missing | 3 | 1746927 | 2 | 1,620 | Failed by mistakes of the load and the checker |
| One server missing | 3 | 4944782 | 5 | 746 | Passed |
| Down to three: power cuts, deploy, rollback | 7 | 16115387 | 3 | 996 | Passed |
| One host or a minority gone | 7 | 6325957 | 9 | 1,155 | Passed |
| Down to three: `deploy --stopped`, empty disk | 7 | 2813782 | 2 | 1,136 | **Failed:** a controller waited for hosts that healing had given up. Also a mistake of the checker |
| Several at once, while healing | 5 | 12874565 | 14 | 989 | Failed by a mistake of the checker |
| Down to three: deploy, rollback, light load | 7 | 3327157 | 2 | 165 | Passed |
| Down to three: old disk, `deploy --stopped` | 7 | 8596067 | 2 | 759 | **Failed:** stale streams |
| Down to three: empty disk, no etcd | 7 | 2621048 | 2 | 655 | Passed |
| Healing with moves and periods | 7 | 7702275 | 9 | 1,094 | Failed: a start held up a deploy. Also a mistake of the checker |
| Down to three: old and empty disks, `deploy --stopped` | 7 | 10423681 | 3 | 938 | Passed |
| Roll from 0.7.0, several at once | 3 | 201808 | 22 | 1,486 | Failed by mistakes of the checker |
| Single faults and services | 3 | 14079270 | 40 | 2,112 | Passed |

The first five ran on a build without healing. In all there were 159 faults, 18,703 confirmed writes, 1,212 writes with no known outcome, 216,966 coupler outputs and 161,383 device writes. Healing took the seats of a host 66 times.

**The load was changed after seed 2813782.** It now waits until a host's seats are free before the next fault, and fails if that takes 15 s more. So later runs do not reach that bug. A death, a deploy or a power cut during the move of one host's seats is still tried.

**The stale streams are not explained for certain.** For 15 s, with all seven hosts up, their APIs often did not answer each other, and the history told of two losses that were none. Scans went on. Three plants of seven hosts were running on the three CPUs then. Seed 10423681 had the same faults beside fewer, and passed.

The mistakes were mended, and the same records checked again:

- The load's operator waited for `lost` before a resume. Beside a missing server the state is `unknown`, and the runbook says to resume.
- The checker did not allow what the manual does: the new run of a stopped controller with a new period, `LOST_SCANS()` of 0 after a shutdown, a deploy that healing overtakes, and exit 1 of a host that is stopped while it is cut off.
- It took a panel's restored value for an old one, and a stop that "may or may not have been done" and its repeat for two. It took the last output of a field that had ended for one that was on, and again read `LOST_SCANS()` from a later start.

Nine errors were planted in two of these records, three of them for the new checks of moves and periods. It caught all nine. None was planted for the checks of healing's seats.

Findings that load may explain:

- MQTT devices got 25 needless `DDEATH`s in six runs, most while seats moved. A `DBIRTH` followed within a second in those that were looked at. The run with a light load had one, so load may not be the only cause.
- One deploy exited with 1, since a controller that ran had "no primary that answers". A seat of it was going back to its host.
- A host in a partitioned minority told of the loss of a controller that ran on the other side.

Not checked: racks, witnesses, healing with no room, the default `heal_after`, the removal of a host that was healed away, and changes of `cores` or `address`.

## The repeat on ff768755

Nine of eleven runs passed, with 253 faults and 25,297 confirmed writes, of which none was lost. In seed 2899919 a panel's older write replaced another's confirmed setpoint, 1.09 s into a change of period. In seed 10256960 a capture lacked its cause after a partition.

## The third check: live changes, a silent host, slices and axes

A third model tester that wrote none of vplc built the load again from that of 0.7.0's check. [Its changes](outside-check.patch) are a patch against that folder, `load_and_check`. `series.sh` there makes ten runs side by side in about three minutes. It too must be repeated on the release.

**Since [the fix for a silent host](one-missing-server.md), no confirmed write was lost or doubled, and no output or value was wrong.** It found that [healing can stall if a host dies while a seat goes back](bugs/healing-stalls-while-a-seat-goes-back.md).

It checks the promises of the two lists above, except those named at the end, and these:

| Source | Promise | How the record is checked |
|---|---|---|
| [Faults](../docs/faults.md) | A silent host and one disk that was put back lose no confirmed write | A third host is cut off or frozen, the power fails, one disk goes back, and a resume is tried while another host stays off |
| Faults | With five hosts, one missing server holds up no resume | The resume's answer |
| [Reshaping](../docs/reshaping.md) | Period, seats and standbys change live, whether the controller runs or not | Every other check, rival panels too, with a kill, a cut or a power cut in the deploy |
| [Tasks](../docs/tasks.md) | A run in slices goes on after a takeover, has one version and steady inputs, and its outputs appear together | The checker works out each run's hash again, and counts its 3,000 rounds |
| [Motion](../docs/motion.md) | An axis stays on its path through a takeover or a change | Each step of two virtual axes is compared with their speeds, ramps and the time that has passed |

Each seed was drawn at random and run once, for 100 to 120 s, at 40 to 600 ms, with half the rate of calls and bursts of 15 writes. A draft is the author's build of slices before it landed.

| Run | Build | Seed | Faults | Confirmed writes | Outcome |
|---|---|---|---|---|---|
| Single faults and services | c93e991e | 40449 | 3 | 110 | Failed: overloaded |
| Several at once | c93e991e | 9427639 | 3 | 232 | Failed: overloaded |
| Several at once, four hosts | c93e991e | 16693401 | 0 | 0 | Did not start, by a mistake of the load |
| Periods | c93e991e | 13954442 | 5 | 640 | Failed: overloaded |
| Seats and periods, five hosts | c93e991e | 3963210 | 1 | 492 | Failed: overloaded |
| Single faults and services | c93e991e | 4420721 | 22 | 779 | Failed by a mistake of the checker |
| Several at once | c93e991e | 10955367 | 9 | 503 | Failed by a mistake of the checker |
| Several at once, four hosts | c93e991e | 8444241 | 7 | 633 | Failed by a mistake of the checker |
| Periods | c93e991e | 3375094 | 9 | 829 | Passed |
| Seats and periods, five hosts | c93e991e | 11852576 | 8 | 1,100 | Failed by a mistake of the checker |
| Healing, seven hosts | c93e991e | 4457664 | 6 | 911 | Passed |
| Roll from 0.7.0 | c93e991e | 14185620 | 17 | 847 | Failed by a mistake of the checker |
| Silent host | c93e991e | 14488904 | 9 | 1,367 | **Failed:** 142 writes and a stop lost, before the fix |
| Silent host, five hosts | c93e991e | 13515109 | 8 | 1,705 | **Failed:** 5 writes lost, before the fix |
| Slices and axes | draft | 4913550 | 8 | 772 | Failed by a mistake of the load |
| Single faults and services | dcf1b67a | 12382412 | 25 | 630 | Passed |
| Several at once | dcf1b67a | 6250665 | 9 | 486 | Failed: overloaded, and a mistake of the checker |
| Several at once, four hosts | dcf1b67a | 7009451 | 5 | 597 | Failed: overloaded |
| Periods | dcf1b67a | 16080240 | 8 | 712 | Failed by a mistake of the load |
| Seats and periods, five hosts | dcf1b67a | 1562124 | 5 | 783 | Passed |
| Silent host | dcf1b67a | 1959933 | 3 | 481 | Failed: overloaded |
| Silent host, five hosts | dcf1b67a | 13926103 | 3 | 493 | Failed: overloaded, and a mistake of the checker |
| Silent host | draft | 9357995 | 7 | 903 | Passed |
| Silent host, five hosts | draft | 3495938 | 6 | 1,138 | Passed |
| Slices and axes | draft | 5927927 | 16 | 2,004 | Passed |
| Several at once | dcf1b67a | 15938436 | 12 | 616 | Passed |
| Periods | dcf1b67a | 3983518 | 10 | 942 | Passed |
| Silent host, five hosts | dcf1b67a | 251505 | 5 | 628 | Passed |
| Roll from 0.7.0 | dcf1b67a | 13639946 | 17 | 836 | Passed |
| Several at once, four hosts | 67415a0d | 792815 | 5 | 467 | Failed: overloaded, and a mistake of the checker |
| Seats and periods, five hosts | 67415a0d | 12512957 | 4 | 499 | Failed: overloaded |
| Healing, seven hosts | 67415a0d | 1242938 | 2 | 376 | Failed: overloaded, and a mistake of the mock devices |
| Slices and axes | 67415a0d | 13636717 | 4 | 495 | Passed |
| Seats and periods, five hosts | 67415a0d | 4717739 | 16 | 2,296 | Passed |
| Healing, seven hosts | 67415a0d | 8987296 | 9 | 1,503 | Passed |
| Slices and axes | 67415a0d | 5622144 | 16 | 2,228 | Passed |
| Single faults and services | 67415a0d | 12858511 | 32 | 1,982 | Passed |
| Several at once | 67415a0d | 12692815 | 16 | 1,577 | Passed |
| Several at once, four hosts | 67415a0d | 9526519 | 16 | 1,506 | Passed |
| Periods | 67415a0d | 10428925 | 16 | 2,201 | Passed |
| Seats and periods, five hosts | 67415a0d | 10865077 | 14 | 2,305 | Passed |
| Silent host | 67415a0d | 11890728 | 7 | 1,223 | Passed |
| Silent host, five hosts | 67415a0d | 4320216 | 8 | 1,354 | Passed |
| Healing, seven hosts | 67415a0d | 6664985 | 8 | 1,600 | **Failed:** one controller was not healed |
| Roll from 0.7.0 | 67415a0d | 2259570 | 24 | 1,599 | Passed |
| Slices and axes | 67415a0d | 464834 | 16 | 2,522 | Passed |

Ten more runs on 67415a0d timed out at a load average of over 400, and could not be checked. Their seeds were 428863, 222726, 5837525, 9375165, 6797122, 10305849, 8735359, 3788346, 15279353 and 13877628.
Two short trials came first. In one, every host of an unfinished build of slices crashed at its start. No later build did.

The checked runs had 459 faults, 47,902 confirmed writes, 4,904 with no known outcome, 7,776 confirmed setpoints, 869,763 coupler outputs and 443,975 device writes.
None of 7,423 late setpoints was made. Of 1,148 runs in slices, 36 followed a change of primary and 34 a deploy. The axes made 19,895 steps, 49 of them across a change of primary.

**The machine was busy with builds,** at a load average of 60 to 290 on 32 CPUs. A host's API runs at nice 10, so in the first five runs it starved. Later runs put those threads back to nice 0.
"Overloaded" means that the status or a stream still had no answer for 5 to 45 s, or that a deploy or healing could not be seen to end. No check of data or outputs failed in those runs.

**The checker can fail.** It caught all 24 errors planted in seed 11852576, and all 27 in seed 5927927. It also found two real ones: the loss beside a silent host on the build before its fix, and 161 late setpoints that were made while a host still ran 0.7.0.

These mistakes were mended, and the checker's were checked again on the same records:

- The checker timed a stream by when a slow client read it, took a resume for a start, held 0.7.0 to the panels' promise, and blamed a deploy for a fault that the load had caused.
- It missed a resume whose earlier run it had not seen, or saw only in a later capture, and wanted a `protected` event after a restart.
- The load named a variable without its program in a restore, and gave two standbys to a controller with stock devices. A stalled mock device dated a request too early.

Findings that load may explain:

- MQTT devices got needless `DDEATH`s in deploys and while seats moved, up to 76 in a run, and streams went stale for a moment. The last ten runs, on a calmer machine, had none. A new revision or amendment makes a subscription open all its streams again, even to hosts whose part is unchanged, which is the likely cause.
- Three outputs came 2.4 to 2.6 periods apart under one fault or none, and stock devices paused for up to 3.6 periods. At the highest load, stock devices went safe twice during one deploy.

Not checked: `vplc shutdown`, presses, racks, witnesses, `trust_disks`, event tasks, drives, gears and cams, EtherNet/IP, OPC UA, periods under 40 ms and large plants.

## The repeat on df7153f9

Ten runs of 100 s went side by side, beside the linter, with a fresh seed each. They had 111 faults, 11,729 confirmed writes and 1,838 late setpoints. No write was lost, no late setpoint was made, and no output was wrong.

| Runs, with their seeds | Outcome |
|---|---|
| `single` 8212694, `multi3` 6597156, `multi4` 4124535, `periods` 12161205, `seats` 1553185, `tasks` 8945338, `roll` 16666216, `silent3` 10638813, `silent5` 15968696 | Passed |
| `healing` 16370884 | **Failed.** [A move stalled](bugs/healing-stalls-while-a-seat-goes-back.md). One stream of another controller also stayed stale, which was not traced |

## The fourth check: shutdowns, presses, rooms, adapters and OPC UA

A fourth model tester that wrote none of vplc extended the third's load. [The patch](outside-check.patch) has both, and applies with `patch -p1` in the folder above `load_and_check`. It adds the three scripts named below. `series.sh` now makes 19 runs, in about three minutes on 32 CPUs.

**No confirmed write of a value was lost or doubled. Three findings are wrong or missing presses, two are false answers about a running machine, and one is a missing lock.** Healing did not stall on the two seeds that had shown it.

| | Finding | Seed | How it was repeated |
|---|---|---|---|
| 1 | Presses that waited were made together, so one for a quick task lasted as long as a slow task's. One press counted 24 times | 9064998 | `press_is_stretched_by_another`, which passes since a9c4d73e |
| 2 | A primary that was cut off together with a standby said `stopped`, which means safe, while the other side ran the machine. 0.7.0 does so too | 6664985 | `cut_off_host_says_stopped`, which passes since 18e4811f |
| 3 | An MQTT command's first write ended `unknown` and was never made, but its later press was made, 7 s after the command | 3321511 | Seen once. The audit log shows each attempt. deb932fe has a fix, which this check cannot confirm |
| 4 | After a press, a stop, a deploy and a start, a slow task took the next confirmed press for the same one | 3321511 | `deploy_hides_a_press`: 4 edges for 8 presses on 055d3704, and 8 without the deploy. It passes since deb932fe |
| 5 | `vplc shutdown` exited with 0 while the machine ran on. A host that was booting counted as not running, and then was handed the controller. The runbook warns of such a host | 5749930 | Seen once |
| 6 | A `stay_safe` device was not locked, though it had held its outputs for 4.7 s. Its primary had died in a shutdown, and the heir had taken a stop. `vplc start` then drove it | 2019241 | Seen once |
| 7 | A host was told as down 0.1 s after its `host_started`, and no later event said that it was up | 4908179 | Fixed. The watcher dated the old life's end by when its answer had been due |
| 8 | A deploy that moved seats waited over 80 s for a controller that a power cut had left lost. The manual says 20 s. Hosts often missed the status then, which probably began that wait anew | 12869915 | With no load, it ended after 29 to 32 s in three trials |

These promises were added to those above:

| Source | Promise | How the record is checked |
|---|---|---|
| [Runbook](../docs/operations.md#shut-the-plant-down) | After exit 0 of a shutdown, outputs are safe, hosts end, and the next start has the last scan with no resume | The last output of every coupler and device, and the first scan afterwards. Meanwhile a host is killed, cut or frozen, a disk fails or a deploy runs. Afterwards disks lose power, go back or stay away |
| [SCADA](../docs/scada.md#buttons) | A press by HTTP, Modbus or OPC UA is seen once and never left on, also of a Stop button | The program books each scan with a button on. Each confirmed press needs such a scan of its own, and each scan a press that was not refused. The buttons are retained |
| [MQTT](../docs/mqtt.md#pulses) | A pulse comes with its command's values, once | The same, for commands with one or two pulses |
| [Tasks](../docs/tasks.md) | An event task runs once for each edge, also in slices. A whole run of a slow task has each press | Their counts, against the ticks and presses that start them |
| [Planning](../docs/planning.md#two-rooms) | Either room may fail, and a witness has no copy | Outputs and writes while a room is dead, frozen or cut off. Both rooms also fail in turn, and the witness loses its disk |
| [Storage](../docs/storage.md#trusting-the-disks) | With `trust_disks`, a missing host holds up no start, and nothing confirmed is lost | Two power cuts in a row, each with another host missing, and with an emptied disk |
| [EtherNet/IP](../docs/ethernet-ip.md) | Adapters get outputs in order, go safe and are locked, as Modbus devices are | The same checks, on the log of mock adapters. One has `multicast` and a `latch` |
| [Motion](../docs/motion.md#after-a-stop) | A drive is enabled where it stands, keeps its path, and after a stop moves only on a new command | A mock CiA 402 drive on EtherNet/IP, which coasts when it is disabled. The command is retained |
| [OPC UA](../docs/opc-ua.md) | `Good` is written once, and a refusal not at all. No value goes back, even at the partner, or misses the client's own write | Three clients change between two instances, which are frozen and killed too |

Each run had 100 to 120 s of faults, at 40 to 600 ms, with half the rate of calls and bursts of 15 writes. Each seed but the first two was drawn at random and run once. Runs have their names in `series.sh`, and *overlapping* ones mostly did not wait for recovery between faults.
The first twelve had no presses or event tasks. Up to four plants shared four CPUs with a full CI run, at a load average of 45 to 140 on 32 CPUs. The last 19 ran side by side on all 32.

| Run | Build | Seed | Faults | Confirmed writes | Outcome |
|---|---|---|---|---|---|
| `healing` | 2f7ef81b | 6664985 | 11 | 1,991 | **Failed:** finding 2. Healing did not stall |
| `healing` | 2f7ef81b | 16370884 | 9 | 1,543 | Passed |
| `multi3` | 2f7ef81b | 2684125 | 13 | 1,107 | Passed |
| `single` | 2f7ef81b | 14742948 | 29 | 1,719 | Passed |
| `silent3` | 2f7ef81b | 8077028 | 6 | 970 | Passed |
| `tasks` | 2f7ef81b | 8662260 | 11 | 1,820 | Passed |
| `roll` | 2f7ef81b | 14794802 | 20 | 2,110 | Passed |
| `periods` | 2f7ef81b | 14164298 | 16 | 2,401 | Passed |
| `multi4` | 2f7ef81b | 9048752 | 19 | 1,954 | Passed |
| `silent5` | 2f7ef81b | 2321850 | 5 | 846 | Passed |
| `seats` | 2f7ef81b | 12869915 | 2 | 1,191 | **Failed:** a deploy did not end in 80 s (8). The checker then went by the old seats |
| `healing` | 2f7ef81b | 2116132 | 5 | 952 | Passed |
| `rooms5` | 2f7ef81b | 13692205 | 12 | 988 | Passed |
| `shutdown` | 2f7ef81b | 3820934 | 14 | 506 | Failed by a mistake of the checker |
| `adapters` | 2f7ef81b | 16189152 | 21 | 1,592 | Passed |
| `trust` | 2f7ef81b | 3257035 | 10 | 933 | Failed by a mistake of the checker |
| `adapters2` | 2f7ef81b | 446539 | 12 | 785 | Failed by a mistake of the checker |
| `rooms3` | 2f7ef81b | 16407828 | 17 | 590 | Passed |
| `shutdown4` | 2f7ef81b | 13871993 | 11 | 623 | Failed by a mistake of the checker |
| `opcua` | 2f7ef81b | 727615 | 16 | 950 | Failed by a mistake of the checker |
| `tasks` | about 715f27b2 | 9064998 | 14 | 1,483 | **Failed:** finding 1 |
| `opcua` | about 715f27b2 | 9068772 | 16 | 1,327 | Passed |
| `tasks2` | about 715f27b2 | 3240438 | 12 | 874 | **Failed:** finding 1. Also a host took over 3 s to exit |
| `shutdown` | about 715f27b2 | 3356998 | 16 | 570 | Passed |
| `adapters2` | about 715f27b2 | 16047665 | 10 | 1,393 | Passed |
| `rooms5` | about 715f27b2 | 4281424 | 19 | 1,346 | Passed |
| `shutdown4` | about 715f27b2 | 8245854 | 12 | 660 | Passed |
| `rooms3` | about 715f27b2 | 3973060 | 17 | 733 | Failed by a mistake of the checker |
| `trust` | about 715f27b2 | 5468500 | 8 | 1,005 | Passed |
| `adapters` | about 715f27b2 | 4908179 | 28 | 2,127 | **Failed:** finding 7 |
| `adapters`, overlapping | fd43f61d | 149725 | 25 | 2,745 | Failed: the load changed an adapter's period, which is refused |
| `tasks`, overlapping | fd43f61d | 3321511 | 17 | 2,814 | **Failed:** findings 3 and 4 |
| `rooms5`, overlapping | fd43f61d | 4048795 | 10 | 828 | Failed: the load expected a line to go on without both rooms. A host that had just booted beyond a cut said `starting`, and the history ended with `lost` |
| `tasks2` | fd43f61d | 964234 | 15 | 1,433 | Passed |
| `rooms5` | fd43f61d | 6775328 | 11 | 1,335 | **Failed:** finding 2. Also mistakes of the load and the checker |
| `opcua` | fd43f61d | 4292679 | 17 | 2,053 | Passed |
| `trust` | fd43f61d | 108169 | 11 | 1,615 | Passed |
| `adapters2` | fd43f61d | 10294393 | 16 | 2,153 | Passed |
| `shutdown` | fd43f61d | 4921999 | 18 | 1,175 | Passed |
| `rooms3` | 18e4811f | 1912055 | 11 | 450 | Passed |
| `rooms5` | 18e4811f | 236195 | 7 | 696 | Failed: overloaded |
| `adapters` | 18e4811f | 1138932 | 17 | 805 | Passed |
| `tasks` | 18e4811f | 13253622 | 7 | 1,119 | Passed |
| `tasks2`, overlapping | 4d5c8fb8 | 2019241 | 11 | 897 | **Failed:** finding 6 |
| `opcua`, overlapping | 4d5c8fb8 | 5749930 | 20 | 803 | **Failed:** finding 5 |
| `tasks`, overlapping | 4d5c8fb8 | 11700085 | 6 | 1,928 | Failed: overloaded. A deploy did not end in 60 s, and its repeat took 51 s |
| `seats` | 055d3704 | 1218646 | 12 | 2,053 | Passed |
| `adapters` | 055d3704 | 4902837 | 31 | 1,736 | Passed |
| `roll` | 055d3704 | 13005486 | 24 | 1,890 | Passed |
| `periods` | 055d3704 | 9580307 | 15 | 2,076 | Passed |
| `healing` | 055d3704 | 5064253 | 6 | 1,531 | Passed |
| `opcua` | 055d3704 | 10471768 | 24 | 1,758 | Passed |
| `trust` | 055d3704 | 7225092 | 8 | 1,563 | Passed |
| `adapters2` | 055d3704 | 6646147 | 20 | 1,421 | Passed |
| `tasks` | 055d3704 | 6433018 | 19 | 1,854 | Passed |
| `tasks2` | 055d3704 | 2253598 | 20 | 1,518 | Passed |
| `multi3` | 055d3704 | 5860686 | 18 | 1,547 | Passed |
| `shutdown4` | 055d3704 | 14878901 | 15 | 1,182 | Passed |
| `single` | 055d3704 | 4404113 | 37 | 2,204 | Passed |
| `silent3` | 055d3704 | 4564102 | 7 | 1,028 | Passed |
| `shutdown` | 055d3704 | 10791252 | 18 | 1,168 | Passed |
| `rooms5` | 055d3704 | 2606428 | 14 | 1,367 | Passed |
| `multi4` | 055d3704 | 555493 | 16 | 1,770 | Passed |
| `silent5` | 055d3704 | 7680270 | 9 | 1,310 | Passed |
| `rooms3` | 055d3704 | 1485405 | 21 | 1,113 | Passed |

A trial of 20 s with seed 1 came first, and showed finding 1. The 65 runs had 964 faults, 90,027 confirmed writes, 8,123 with no known outcome, 1,139,019 coupler outputs and 619,676 device writes.
They also had 11,493 confirmed presses, 4,377 pulses, 706 confirmed OPC UA writes, 89 losses of a room, 102 resumes with trusted disks, 144 enablings of the drive, and 147 shutdowns, of which 22 exited with 1.
Two more runs on deb932fe passed: `tasks` with seed 8383574, 18 faults and 2,569 confirmed writes, and `tasks2` with seed 3291566, 16 and 1,843.

**The checker can fail.** It caught all 23 errors planted for the new checks, in six records. None was planted for a stretched press or a command that does not end, since real ones showed both.

These mistakes were mended, and the checker's were checked again on the same records:

- The checker wanted `LOST_SCANS()` above 0 after a clean start without one host, dated a scan by a late observer, and did not know the drive's name.
- It counted each "may or may not have been done" as a command, blamed a host for exit 1 when that could not make its devices safe, and took a coupler that is silent beyond a cut for a false note.
- It allowed a host 3 s to exit after a shutdown, where the manual allows 20 s for a disk. The one slow host had ended its runs and was killed at 3 s, so its end was not seen. The load now waits 22 s.
- The load failed a room while the status still said that a controller stops with that rack. It now waits for that note to go, and fails if that takes 45 s.

Findings that the manual allows, or that load may explain:

- While the rooms are parted, the side without the primary tells of `lost` controllers. A cut-off primary with `hold_inputs` says `protected`, and names its couplers as silent.
- The count of latched edges at the adapter was off by two for a moment three times. In the two that were looked at it came back. Once it lost four in a trip, which `edges_lost` told.
- MQTT devices still get needless `DDEATH`s on a busy machine, in two of the last 19 runs. Some commands were missing from the history when a disk was emptied or put back within 3 s of them.

Not checked: PROFINET, two networks, three racks, healing of a witness, gears, cams and velocity mode, `originator = "host"`, presses beside 0.7.0, the OPC UA server's logins, wrong calendars, periods under 40 ms and large plants.
No real adapter, drive or panel was used, and the mock adapters follow the same reading of the standard as the project's own.

## The repeat after the last fix

This ran once on 20de80ff, with fresh seeds, on a machine with little else to do. **18 runs of 19 passed.** They had 371 faults and 37,084 confirmed writes, and none of those was lost. The three scripts of the fourth check passed too.

| Run | Seed | Faults | Confirmed writes | Result |
|---|---|--:|--:|---|
| `opcua` | 5254560 | 19 | 2,332 | Passed |
| `trust` | 10021178 | 10 | 1,374 | Passed |
| `seats` | 6009438 | 14 | 2,250 | Passed |
| `tasks` | 5027402 | 15 | 2,790 | Passed |
| `silent5` | 5217374 | 9 | 1,744 | Passed |
| `periods` | 6666525 | 18 | 2,521 | Passed |
| `single` | 3589711 | 40 | 2,611 | Passed |
| `adapters` | 14693755 | 41 | 2,471 | Passed |
| `adapters2` | 11991954 | 15 | 2,146 | Passed |
| `roll` | 11856001 | 28 | 2,220 | Passed |
| `healing` | 1329020 | 12 | 1,900 | Passed |
| `shutdown4` | 14019300 | 18 | 1,427 | Passed |
| `tasks2` | 373121 | 24 | 1,849 | Passed |
| `multi3` | 5722207 | 16 | 1,797 | Passed |
| `shutdown` | 3886026 | 21 | 1,319 | Passed |
| `multi4` | 12716744 | 24 | 1,923 | Passed |
| `silent3` | 10392464 | 9 | 1,410 | Passed |
| `rooms3` | 12667184 | 20 | 1,119 | Passed |
| `rooms5` | 8637788 | 18 | 1,881 | **Failed:** the history |

In the run that failed, a host beyond a cut told of a controller as `lost`, and [no `running` followed](bugs/history-tells-of-a-loss-beyond-a-cut.md). The controller had its primary throughout.
The soft findings were of the kinds above, and were not traced again.

Of the earlier testers' scripts, 401 of 442 passed, as on 5aba1302. Two changed their result:

- `new_standbys_stand_in_for_the_only_disk` now set up, and passed.
- `busy_controller_answers_unknown` had 86 answers of 504 among 4,409. That depends on the load: with nine copies at once, it showed in one of three runs of 0.7.0, two of 5aba1302 and none of this build.

On that commit, the packages passed `scripts/test-package` from 0.7.0's, under systemd and on three machines.

# Checks on the way to 0.9.0

This keeps the figures of the fixes, and every check that failed.

## What the first fixes cost the reference plant

Each row is `vplc drill --duration 40s --kills 6` on the reference load. The two builds took turns on a 32-core virtual machine that ran nothing else. No run had a wrong output, a wrong order or a lost count.

| Build | Longest gap at 2, 10 and 100 ms | Trips | Takeovers with no fault | Overhead at 2 ms, in µs |
|---|---|--:|--:|--:|
| 0.8.0 | 2.43, 1.62, 1.07 | 28 | 233 | 45.4 |
| c25a942d | 1.68, 1.27, 1.05 | 0 | 111 | 43.7 |
| 0.8.0 | 1.66, 1.64, 1.05 | 0 | 165 | 44.6 |
| c25a942d | 1.94, 2.29, 1.05 | 70 | 226 | 45.3 |
| 0.8.0 | 1.75, 1.50, 1.05 | 0 | 125 | 44.6 |
| c25a942d | 2.23, 1.66, 1.05 | 30 | 179 | 40.5 |

That build has the first fixes of members, revisions, values and motion. The next has those of buttons, devices and [crowded networks](crowding.md) too, and ran on another such machine.

| Build | Longest gap at 2, 10 and 100 ms | Trips | Takeovers with no fault | Overhead at 2 ms, in µs |
|---|---|--:|--:|--:|
| 0.8.0 | 1.82, 1.77, 1.05 | 0 | 369 | 43.4 |
| 20967f06 | 1.54, 1.41, 1.16 | 0 | 103 | 41.9 |
| 0.8.0 | 1.58, 1.30, 1.06 | 0 | 93 | 37.3 |
| 20967f06 | 1.63, 1.61, 1.11 | 0 | 104 | 40.3 |
| 0.8.0 | 2.00, 2.01, 1.07 | 13 | 175 | 39.2 |
| 20967f06 | 1.60, 1.62, 1.13 | 0 | 126 | 39.2 |

The median overhead is 1.03 times that of 0.8.0, which is within its range.
**The gap at 100 ms got worse in all three runs, from at most 1.07 periods to at most 1.16.** [Held records](bugs/held-record-delays-the-outputs.md) were the cause.

## What the speed work cost the reference plant

Each row is `vplc drill --duration 36s --kills 6`, in turn on one machine. No report had a wrong output. Other tenants held the CPUs for minutes during the first pair.

| Build | Longest gap at 2, 10 and 100 ms | Trips | Takeovers with no fault | Overhead at 2 ms, in µs | Machine stops |
|---|---|--:|--:|--:|--:|
| 0.8.0 | No report | | | | |
| a138d115 | 82.11, 11.05, 1.80 | 576,748 | 74,005 | 69.2 | 2,642 |
| 0.8.0 | 2.19, 1.66, 1.07 | 27 | 194 | 44.3 | 2 |
| a138d115 | 1.51, 1.35, 1.07 | 0 | 258 | 40.9 | 0 |
| 0.8.0 | 1.64, 1.62, 1.06 | 0 | 36 | 39.4 | 0 |
| a138d115 | 1.89, 2.78, 1.07 | 77 | 465 | 43.8 | 1 |

The gap at 100 ms is back where it was, and the overhead is the same. Each build tripped in its run with a machine stop. **There were more takeovers with no fault in both pairs, and one gap of 2.78 at 10 ms.** Three more such pairs, on a machine that stopped now and then, had gaps at 10 ms of 1.40, 2.22 and 1.65 with 0.8.0, and of 2.87, 1.26 and 2.84 with 652dda95.

To settle it, we ran five rounds of 30 s and six kills on a quiet machine. The third build of each round is 652dda95 with the four changes of [repairs in turns](crowding.md#repairs-take-turns) switched off.

| Build | Gap at 2 ms | Gap at 10 ms | Trips | Takeovers with no fault |
|---|---|---|---|---|
| 0.8.0 | 1.56, 1.63, 1.35, 1.29, 1.31 | 1.22, 1.29, 1.97, 1.22, 1.40 | 0 | 72, 67, 104, 16, 42 |
| 652dda95 | 1.79, 1.41, 1.68, 1.62, 1.52 | 1.44, 1.58, 2.00, 1.24, 1.57 | 3, in one run | 250, 293, 328, 286, 312 |
| With no turns | 1.77, 1.76, 1.71, 1.35, 3.06 | 1.60, 1.67, 1.24, 1.40, 1.67 | 12, in one run | 114, 116, 69, 60, 149 |

The turns are not to blame for the gaps. Every gap of over 1.3 periods at 10 ms came with a lane that stalled for 4 to 20 ms. The medians are still 0.3 periods above 0.8.0's at both periods, and that is not traced.
The turns do explain the takeovers, which were [regroups that the drill miscounted](bugs/late-regroup-counts-as-unprovoked.md), and the longer drills: [repairs are slow](bugs/repairs-are-slow-on-a-wide-network.md).

## Twenty kills at full size

These are three alternated runs of `vplc drill --duration 120s --kills 20`. No run had a machine stop or a wrong value.

| Build | Gap at 2 ms | Gap at 10 ms | Trips | Overhead at 2 ms, in µs | Longest degraded, in ms | All standbys back, in s |
|---|---|---|---|---|---|---|
| 0.8.0 | 2.10, 1.96, 1.79 | 2.40, 1.39, 1.39 | 72, 0, 0 | 42.5, 41.4, 37.1 | 28, 11, 8 | 0.13, 0.13, 0.11 |
| fb26a4e7 | 1.98, 1.74, 2.01 | 2.19, 1.33, 1.44 | 18, 0, 18 | 43.1, 41.1, 40.2 | 300, 301, 10 | 7.0, 6.1, 6.1 |

The gaps and the overhead are alike. **Two periods held in one run of three, and in two with 0.8.0.** Each miss came with stalled lanes. [Standbys return far more slowly](bugs/repairs-are-slow-on-a-wide-network.md).

## What the tests of the way cost thousands of adapters

These are three alternated runs of `bench/stock_plant.py --duration 36s --kills 7` on a quiet machine. None had a trip or a wrong output.

| Build | Gap at 2 ms | Gap at 10 ms | Gap at 100 ms | µs an exchange |
|---|---|---|---|---|
| 652dda95 | 3.82, 3.53, 3.15 | 2.50, 2.01, 2.02 | 1.33, 1.52, 1.51 | 13.0, 11.3, 11.1 |
| 9a30416f | 3.76, 3.26, 3.08 | 2.18, 3.00, 2.79 | 1.31, 2.00, 1.30 | 12.4, 11.8, 11.2 |

The gap at 10 ms was longer in two runs of three, which is not traced.

## The earlier testers' scripts

A model tester ran the scripts that had found bugs in 0.6.0 and 0.4.0 against b718aeec, on a busy machine. They are kept outside the repository. Unchanged, 379 of the 442 from 0.6.0 passed, and 210 of the 226 from 0.4.0. No failure was traced to a regression. Only set-ups were mended, and no verdict.

| From 0.6.0 | From 0.4.0 | Why they failed | What was done |
|--:|--:|---|---|
| 30 | 0 | They were already listed as failing with 0.8.0 | Nothing |
| 27 | 7 | A deploy refuses a Modbus device with outputs and no `own_watchdog` | Each library's function that describes a device adds `own_watchdog = "none"`. All then passed, but see below |
| 1 | 0 | `u16_cycles_fall_after_forgotten_resumes` puts all disks back, which hosts now notice | Its last resume has `--force --start`. It passed |
| 0 | 1 | In `repeated_force_says_forced_after_restart`, a controller that had forces now comes back stopped | It gives `vplc start` after the restart. It passed |
| 0 | 1 | `rekey_after_hosts_only_keeps_coupler_keys` hangs with both builds if started in the background, where SIGINT is ignored | It passed under `env --default-signal=INT` |
| 1 | 0 | `drain_trips_slow_device` failed in 2 runs of 5 with each build | It is [an open bug](bugs/drain-trips-a-slow-device.md) again |
| 1 | 2 | `j74`, `kb15` and `kb17` show known issues, and failed with 0.8.0 too | Nothing |
| 0 | 1 | `sparkplug_negative_without_datatype` wants a command that 0.8.0 refuses too, as the manual says | Nothing |
| 0 | 4 | They need a deploy to be interrupted or refused, or to win a race, and are not set up with 0.8.0 either | Nothing, so they checked nothing |
| 3 | 0 | They need the program of 0.5.0, which was not at hand | They were not run |

Nine more scripts with devices and deploys had passed, which a refusal might have caused. They also pass with the mended libraries.
**Once, at a high load, the deploy of `added_device_is_read_before_its_setup` failed after about 15 s.** Its message was not kept, and 57 more runs passed, so that is not traced.

## Checks that failed

| Commit | Check | Cause |
|---|---|---|
| b2bc4833 | Lint | Three files that clang-tidy refused, names of deleted tests in the journal, and an open bug with no known issue |
| b2bc4833 | Two tests of `LinkedVariable` | Their fixture named no variable for its inlet |
| b2bc4833 | Two tests of what 0.5.0 stored | Its data folders were taken for another host's |
| b2bc4833 | One test each of `test_lost_revisions` and `test_unattended` | The new rules for old disks and for restarts. See [the changed tests](changed-tests.md) |
| d95f1b5c | The build | A fuzzer lacked a new argument |
| 28d50eeb | Lint | One finding of clang-tidy in a test |
| 28d50eeb | `SlotTest.ASaveThatRacesTheWriterIsNeverStoredInPart`, with the sanitizers | The store added the times of a ledger of filler bytes, which overflowed |
| 28d50eeb | `ShortageTest`, 10 times in 24 on busy CPUs, for a model tester | A host that had refused a program used up the rest of its memory |
| 32189e71, not landed | `test_one_connection_outlives_every_fault_of_the_primary` | A thawed host sent a late packet, which the adapter dropped. It now may for four periods at most |
| a70e3dca | `OnePlan.ARestoreAndAStartAskBeforeTheyBringBackAStaleAddress` | A variable whose address was kept passed for an address |
| a70e3dca | Two expected failures no longer showed | One bug was fixed. The other needs a single standby, which is no longer the default |
| a705ef4b | `test_fault_tour` and `web.test_program` | They scale an example's watchdog, but not the `own_watchdog` that it now states |
| a138d115 | Some forty tests of the Modbus driver, with the sanitizers | A thread's time of rest overflowed if its next step was due at once |
| a138d115 | A drill of 9,000 adapters on a machine that stalled badly | Its verdict was "broken". [Not traced](bugs/thousands-of-adapters-overload-a-machine.md) |
| 652dda95, on another machine | `OldCommands.test_only_their_stops_count` | [The hosts overtook a deploy](bugs/hosts-overtake-a-deploy.md) |
| d1bc850d, seeds 1000 to 1300 of each family | `overlap` 1073 missed a deadline, as it does with 0.8.0 | Two hosts of three stalled together |
| The same | `rubato` 1085 gave `wrong_time` | A false finding. The check of pace began at a frame that the network had held up for 97 ms |
| d1bc850d | Lint | One finding of clang-tidy in a test |
| d1bc850d, beside a load of 50 on 32 CPUs | `test_fault_tour` | A takeover with no fault fell into the cut of the filler's first cable. The successor got no connection there, and locked the `stay_safe` filler. Four runs on less busy CPUs passed. The takeover is not traced, and 344 more such cuts did not repeat it |
| 5b01800d | `OvertakenStart.OfAPanelIsOneWhoseConnectionMissedAStopOfItsAddressAndNoStopIsRefused` | The test [relied on a bug](changed-tests.md#090) that this commit fixed |
| c5e888e9 | Lint | A shortened name of a test in this page |
| c5e888e9 | `test_cuts_in_turn_trip_nothing_and_take_few_connections` | [A standby's answer was late](bugs/standby-answers-with-an-old-look.md) |
| c5e888e9 | `SlotTest.ASaveThatRacesTheWriterIsNeverStoredInPart`, with the sanitizers | The store again added the times of a ledger of filler bytes, now to look for kept stops |

Second readers found the simulator's operator weaker than before: in plants with clients it starts any stopped controller, whether or not that had a force. It now starts only one whose run began from a scan with forces.

## Leads that nobody has traced

- At 15% loss, with records of several packets, a model tester counted 32 takeovers where 0.8.0 had 7. None tripped a line.
- The script of overload 19, which is called fixed, failed in 2 of 5 runs on busy CPUs.
- Under `on_standby_loss = "stop"` with one standby, a line once ran on through a cut of 2 s that followed a heal of 0.1 s.
- One controller with one standby needed a resume after a death beside a host that lost half its packets on a narrow network.
- SIGTERM took 4.5 s at 3% loss, where the manual says 4 s.
- A device that answers only two pings a second may still leave a line `degraded` for 2 s.
- Removing a controller forgets a removed device of it that is still on.
- A controller that is added again while its `retained.removed-ID` is missing forgets that file for good.

# Tests that changed since 0.4.0

A model that wrote none of the changes read the lines that were removed or changed in `tests/`, `src/lab/verify`, `src/lab/sim` and `scripts/`, and what replaced them.
It asked whether a fault test's limits, timing, workload or seed had been loosened. New files and pure additions were not its subject.

## Mended

| Where | Change | Now |
|---|---|---|
| `revenant` | The disk that forgets was always the replaced owner's, and became any host's | The family `wraith` has the old workload. Its 4,000 histories pass |
| `QuickSet` | It never had `links`, `tangle` or `boot`, though the manual says every family | It has them all |
| `test_line.py` | Links that were added under a running receiver got `hold_inputs` | [Open](bugs/vital-link-needs-a-stop.md), with an expected failure |
| `test_safe_outputs.py` | A start now waits for the couplers, where it came at once | The lock is [necessary for a late field](bugs/permit-outlives-a-start.md), and a test demands it. The rest is [open](bugs/stay-safe-after-a-clean-restart.md) |
| `test_page.py` | A move back could be a takeover | The page must show the kind of move that the history has, and one of five moves must be a handover |
| The audit's `lost_count` | It allowed any scan that ran nothing and reached no coupler, if the controller may wait for a standby | The outputs must show that wait: a silence of over two periods around the scan, which ends in a new epoch |
| The mutant that takes over unchecked | Only a scripted test caught it | `storm` does again. It damaged `Trips`, on which no output of its program depends. So 59 of 8,000 histories scanned from damaged memory, and none failed. It now damages `BatchTarget`, and 58 of them fail |

## Looser, and left so

| Where | Change | Why it stays |
|---|---|---|
| The rolling upgrade, which 0.6.0 replaces | With `CI` set, stalls excuse a miss | CI did not run it in 0.4.0, and without `CI` it is as strict as then. The bound is generous: it counts every stall as the longest, also those that overlap |

## As strict, or stricter

| Where | Verdict |
|---|---|
| `key_test.cpp`, `test_deploy.py`, `unwired_test.cpp` | Fixtures moved |
| `log_test.cpp`, `slot_test.cpp`, `backup_test.cpp` | New formats. The old backup's text is still restored, and the refused version is again the next one |
| `test_reshape.py` | A deploy now fails if a coupler with inputs is silent, [as it must](bugs/kb7-new-coupler-or-link-unawares.md). The old check goes on with a coupler that has none |
| `plant_test.cpp`, `superseded_test.cpp` | [One disk of three confirms no write](bugs/n6-last-host-confirms-alone.md), so the writes come earlier. The start from before a takeover has five rounds at most, and another only after stalls |
| `client_test.cpp` | A host that is frozen beforehand now gets no change. That case keeps its 500 ms, and a new one freezes amid the write |
| `test_commissioning.py` | The old setup raced with a takeover. The assertions are the same |
| `ReturnedSpareTest` | Its setup needs `resume --force`, by [an open bug](bugs/undone-replacement-needs-force.md). With it, the test still fails on a build from before its fix |
| `test_field_behind.py` | The test of a missed rollback ends the hosts first. It still fails if an outdated field sends its notices |
| `group_test.cpp`, `staggered_stop_test.cpp` | The old cases are all kept, beside more |
| `case.cpp`, `replay.cpp` | A fault must also explain a gap's beginning. A replay refuses a program that it does not know |
| `offline.cpp` | An early release passes for a hole only in cycles whose standby is not recorded, where any lost event did. A silent end is judged |
| `worker.cpp`, `machine.cpp`, `world.cpp`, `auditor.cpp` | They follow the product. A reset is repeated until it counts. One failed disk excuses a write that two confirmed only if a resume was refused for a removed host's disk, and then forced. A second reviewer called that last part looser, and defensible |
| `storm.cpp` | It loses every kind of message that it did. It does not single out the new `notice` |

`test_three_copies` asked that the couplers followed two hosts. It kills the primary around its first scan, and in 1 of 24 runs that came before the first outputs were due, so the successor sent them all.
The tests now wait for the first primary's outputs, and ask for both. The early kill is a test of its own, which asks only for a successor's. A reviewer found that check alone too weak for the rest.

A mock device's port stayed taken after its test, since a thread still waited on the closed socket. A later test that drew the same loopback network then failed to begin, once so far. The socket is now shut down first.

## Access, since 0.5.0

| Where | Change |
|---|---|
| `test_access.py`, `test_token_lists.py` | A token from before a `trust` must be refused, where it had to work |
| `test_token_trust.py` | Hosts that start without etcd must refuse named tokens and raise an alarm, where they had to take them. The test that swapped in an empty etcd had been deleted, which hid a revived token. It is back, as strict as it was |
| `test_revoked_deployer.py` | The tests of void signatures are replaced by tests that none is handed out, and that code is good for one revision. That left the signatures of 0.5.0 untested. `test_old_signatures.py` covers them for revisions in a folder, but not for etcd or code. The expected failure of a machine that has not heard of the revocation is gone too. That limit remains for those signatures, and docs/access.md states it |
| `test_large_writes.py` | It was an expected failure, and must now pass. It skips under AddressSanitizer, whose own heap keeps freed memory |
| `listener_test.cpp` | The expected failure of a flood is deleted, since only reading a token tells whether it is good |

## Proof of a deploy

- `test_out_of_reach` and `test_unheard_hosts` expect exit status 3 where they expected 1.
- They also expect 3 where they expected 0: for a stopped plant on another machine, and for a controller out of reach whose program stays. Both are stricter.

## One meaning for a program

- Tests no longer compile under the rules of 0.3.0 or 0.4.0, so the assertions of those old results are gone. `language.st` has a new id, since its counters stop at 0. Its results are the same.
- The tests of a longer string, a shifted sum, overlapping members, a cut number, a word order and a `pack_mode` on a block expect a refusal. That of a new type expects a need for consent.
- `Changes.ReferencesAndInterfacesFollowTheirVariables` binds a string of the reference's own length.
- The test that an earlier command cannot deploy is gone with the header `Vplc-Rules`, since no command can bring old rules back.
- A repeat with no brackets is accepted, where its error was tested.

A second model read every removed line. Each went with the old rules, or became a stricter test. Two new tests had accepted that a negative count becomes 0 in silence.
They now expect a need for consent at a start, and a misfit in a backup.

## Ids that only hosts make

| Test | Change |
|---|---|
| The tests of old ids in lanes, on disks and on other hosts | Deleted with that code. The test of the 400 replaces them. Those on a running plant fetch their ids, and still ask that no repeat counts twice |
| An id used again for another value | It was another write, and is now refused: `RunningPlant.AnIdIsForOneChange` |
| A repeat in the scan that forgets its id | It was `done`, and is now `forgotten`. It is still not made |
| A panel that takes turns between idle connections to two running hosts | Its writes other than 0 are now [refused](panel-stops.md#the-default), which is weaker. Three tests show what is still made. The test of the held request takes the connection's end for an answer |
| `OvertakenStart.*` | They name marks, not ages. A start from before a restart of the plant ended an earlier stop, and is now refused. The start from before a takeover has one round and no pause, which is stricter |

A second model read the removed lines. Each deleted test went with its feature, and only the idle connection's is weaker, as its row says. `OvertakenStart` had lost its drifting clocks, and has them again.

`test_sparkplug` sent 40000 with no datatype to an `INT`, as a value out of range. Those 16 bits are now a negative number, as Tahu encodes it, so the test sends 70000.

## Status and single faults

In 0.5.0, `Witnessed` in `group_test.cpp` went from three racks to five, because three no longer kept a second standby. That was not recorded here, and it left three racks untested. They keep it again, and `Group.NorDoTheyInThreeRacks` covers them.
For the same reason `WitnessRack.TheSecondStandbyIsBackSoonAfterTheCouplers` now expects two standbys. `WitnessMove.WithAllCouplersOffADeathDuringADrainLosesNothing` killed the only standby after each of two changes, and now kills either standby after each of four.

The expected failure of a controller with no couplers on two hosts became a test that `vplc check` refuses that plant. The test of a full disk in `test_full_disk.py` now fills the primary's disk where it runs, since that host no longer takes a primary back.

A second model read these changes, and found none looser. `TheSecondStandbyIsBackSoonAfterTheCouplers` now demands two standbys in three racks, and the deaths during a drain cover more moments.
Two hosts with no couplers are now `degraded`, so `BootTest` in `test_converge.py` starts its field before it waits for `protected`. `test_verdicts.py` adds its pinned coordinator after the check, which refuses it.

## The format break of 0.6.0

| Test | Change |
|---|---|
| The rolling upgrade | An upgrade with a stop replaced it. That checked no deadline, and had no excuse |
| Two tests of what a seat tells a starter of 0.4.0, and one of odd lives | `protocol_test.cpp` checks that no such host is followed |
| A message with bytes left over was refused | Between hosts it is now taken. A coupler's is still refused |
| Holdings and reports of earlier releases were read | The upgrade test checks that their hosts are refused |
| A small controller had to stop to pass 56 couplers | It now grows to 128, and gaps use up 128 numbers |
| The roster's bytes were those of 0.3.0 | Deleted, with the promise |
| `LogTest.StaysBoundedAcrossRestartsAndKeepsIdleControllers` | Each state now has a ledger's record, which the bound counts. It makes five times the saves |
| `vplc rekey` spoke of fields of 0.4.0 | That line is gone |

A model that did not write the break read the assertions that it removed. Each is replaced, or gone with the pairing of releases or the annex. The bound on a log's size grew by the ledger's record, which is now stored apart.
That model then made three changes of its own, which [a third model has read](#the-simulator-the-checker-and-the-models):

- `Lag.AFieldThatIsLateForAllIsNotFloodedWithRepeats` runs seeds 2 and 3 as well, with the same limit.
- `KnownBugStorm.AControllerThatLostNoCopyComesBack` is scripted, since its seed no longer shows the bug.
- The simulator's operator repeats a reset until the coupler has applied a frame. `OneCoupler.AResetDoesNotProlongTheTimeThatItMayGoWithNoFrame` holds what the coupler does otherwise.

## Fields and devices in 0.6.0

| Test | Change | Why |
|---|---|---|
| Moves away from a field that is cut off | They expect the refusal. Those of the heralds are gone, as is the demand that such a field leaves the device of a removed controller | [No other field can get that device](one-field-at-a-time.md) |
| A field that starts cut off | Three tests resume the controller, or wait for the field's log, where they waited for steady requests | It now waits for a primary |
| An emptied etcd | An edit of the description no longer sends the field back. Deleting its copy does | File times prove nothing |
| A rebuild under a late field | The field is no longer kept from etcd until after the start | That field must lock |
| A clean restart with `stay_safe` | The hosts start once the device is in service | The permit needs the coupler to be there |
| `KnownBugDeparture`, `DoesNotKeepADeviceFromAnotherField` | Tests of real processes replace them | A field no longer goes without word, and the deploy waits for it |
| `ReplaysNoLatchedEdgeOfAHaltOrALongSilence` | The program runs once first, and the loss must be reported | Stricter |
| `test_a_move_that_broke_off_can_be_given_up` | It freezes the field to halt the deploy halfway, where it raced and could skip itself | Stricter |

A second model read the removed lines of the C++ tests, and the names of the removed tests of real processes. Each check has moved, is stricter, or has gone with the heralds.
Two behaviours are weaker than in 0.5.0, both on the safe side: a field that takes a rebuild up only after the start locks, and so does a machine that was out of the plant while any device was added.

## The last wrong answers

- The panels' tests give every tag a `stop_value`. The expected failure of n91 passes. Two tests wrote 0, or any value after a host's death, on an idle connection, since it might be a stop. They now write a stated stop, and a setpoint is refused there.
- The three tests of `LateRequest` without the filter became tests that no outputs are sent then. One was an expected failure.
- `ImplicitChecks.AreRefusedEvenIfTheCodeCallsThem` now expects the refusal of a function that the code calls, where it expected none.

## Seats that change only in a running plant

- The tests of hosts that `--stopped` replaced are gone with that deploy: the module of the last disk, two tests of `test_late_etcd`, one of `test_odd_starts`, and the simulator's scripted ones of the last disk.
  `test_replaced_hosts` now tests the refusal, and the same changes in a running plant, with no `--force`.
- The simulator excuses no plain resume. It excuses one that is refused and then forced, but only if one of two hosts was removed and a disk has failed. Its reshapes have numbered revisions.
- Changes of seats that needed a stopped plant now need a stopped controller: `FixedSeats.WhatWouldBreakAMajorityOrRenumberSeatsEndsTheRun`.
- A model that had not written these changes read the edited tests, and went through the deleted ones by name. Those of a last disk that fails after a *running* plant replaced one of two hosts had gone although the case remains, and a plain resume then lost the write.
  They are back in `TwoHostsTest`, for a log that is lost, cut or put back. The resume from the removed host's log now has `--force`. The other edits, and those for the proof of a deploy, are as strict as before.

## Disks and starts

| Test | Change | Why |
|---|---|---|
| Those of copied logs, touched logs and the tally | Deleted. The simulator's tests put disks back undetectably | No file time is read any more |
| `World::resume` | It declares silent couplers off, and starts a run that came back stopped | An operator now has those steps |
| `World::resume`, in a plant that deploys have reshaped | If the resume is refused for two lost logs, it forces it. Every confirmed write must still be there | A new seat that has not caught up looks like a replaced disk. Beside one bad disk, that refused 7 of 1,500 `reshape` histories |
| `miss_a_run`, and `run_without` in `boot` | The run on two hosts of three begins with a forced resume | It no longer starts unasked |
| The staggered cut, the lost last word, and two forgotten resumes | They assert safe outputs, no unasked start, and a resume that runs | The manual states these limits |
| Resumes beside two empty disks | They are refused, and then forced | Those two may have had a write |
| A resume that fails and ends the old run | It must answer `unknown` | It cannot be undone |
| `TheRepeatOfAWriteThatAForcedResumeUndidIsMade` | It expects `stopped` after the resume, and gives a start | A resume beside a lost disk comes back stopped |
| `AStateOfUnknownAgeMayBeOlderThanAnyEmptyDisk` | It empties a disk itself. Before that, none may be named | A formatted folder is no empty disk |
| `ARunSurvivesItsPrimaryAsSoonAsItIsProtected` | The successor must have a standby in step, and be `degraded` with `lacks_witness` | Two hosts with no coupler would not outlive the primary |

A second model read these changes, and made the one for reshaped plants itself. The others are as strict as before, except the three of the manual's limits, which no longer ask for what cannot be done.
It restored the test of a plant whose logs have all moved, with real processes, and gave the last disk without etcd a test again.

The drain of `deploy` 140000625 shows its open bug again since the start rules changed, so its test is once more as in 0.5.0, an expected failure.
`ImageTest.OneChangedByteCostsFourBytes` allows one byte more for a record's first line, since the ledger has grown from 112 lines to 130, which one byte cannot skip.
`test_deploy_guards` waits until a controller that has come back has its inputs, where it took that for granted.

## The simulator, the checker and the models

A model that had changed none of them read these changes of 0.6.0 to `src/lab/sim`, `src/lab/verify`, `spec/` and `tests/sim`, and the three tests just above. It ran no history, search or mutant.
It found no deadline, load or seed loosened. These are weaker:

| Where | What it could hide |
|---|---|
| The operator forces a resume that is refused for lost disks | A needless refusal, in any history with a reshape. Confirmed writes are still judged |
| The excuse of `reshape` 98000861 | A lost write, in a resume that was first refused. `on_one_disk_` is never cleared, so the excuse outlasts the new host's catching up, and any host's failed disk counts. The former excuse needed a refusal that named the removed host |
| The operator starts a run that came back stopped | A needless stop. Its start names no stop's mark and is repeated until confirmed, so it would end any stop. No seeded history judges whether a stop outlives a resume, nor did one before. `run_outages.py` does |
| The operator declares silent couplers off | A needless refusal for silent couplers. It is no kinder to safety, since those couplers may really be on |
| `AResumeRunsThoughEveryDiskHasForgottenTwoOthers` | It no longer asks for rising cycles. The manual calls that a limit, though [its entry](bugs/cycles-fall-after-forgotten-resumes.md) names an untried fix for true calendars |
| `spec/starts` | `start-by-old-count` went with its switch. The rule that replaced it, `disk[s].seats == seats`, has no broken search there. `reseat-by-new-count` and `ASeatMayBeSilentOnlyForAStateFromFourSeats` show it, but only for three seats that become four |

These are as strict, or went with their features:

| Where | Why |
|---|---|
| The operator repeats a reset | That ends at the coupler's first applied frame, so it hides no trip of a driven machine |
| `start-copied-log-vouches` | No log is known to be a copy any more. The model's old logs now pass for whole, which is harder |
| `forgetful_disk_test.cpp` | Old disks are now put back with no sign, as in `storm`. Each resume that gained `--force` beside empty disks must first be refused. The last disk of two now has only tests of real processes, and 98000861 |
| The client gives up a write that is `forgotten` | It stays unconfirmed, as for a user |
| `ImageTest` | It demands an exact size, and a further changed byte still costs four |
| The drain of `deploy` 140000625 | It is as in 0.5.0, and names the failure that it expects |
| `test_deploy_guards` | It waits for the same halt, and gives no start before that, so an undone stop fails it |
| 70000 in `test_sparkplug` | It is refused in the same way, and `handover_test.cpp` holds the new meaning. But 40000 with no datatype now writes -25536 to an `INT`, where it was refused |
| `HostsWithNoField` | It still demands a successor with a standby, and now its exact state |
| `src/lab/verify` | No check changed. A program that this release refuses is a hole, and no pass |

Three tests of devices waited for `lost` after a deploy had rebuilt a stopped controller. On a busy machine its copy moved between hosts as they took the revision up, and it stayed `stopped`.
They now take either, since the same resume follows and the outputs are judged as before. [A second reading](#second-reading-steady-tests-starts-and-holds) follows.
The excuse for a removed host of two now ends with the first write that two disks confirm.

## The drill's own faults

| Where | Change | Why the old one was wrong |
|---|---|---|
| The fault `slow` | A sleep's excess, up to 500 µs, is taken off the next sleeps. **That makes `slow:2x` milder** | It promises work that takes twice as long. Its median sleep asked for 13 µs and overshot by 30, so lanes slept 2.2 times as long as they worked. `slow:3x` is now about what `2x` was, and [is reported too](recovery.md) |
| The field's workers | One that covers for another stops as soon as that one is back | After a stop of all CPUs, the first to wake served everybody's ports while its own waited for up to 4 ms. Real couplers do not wait for each other. No check, limit or time of a frame changes |
## Rival runs and a stop on one disk

| Where | Change |
|---|---|
| `SupersededPair.*` | It looks at the outputs again. The old pair drives them after a wrong `--off`, as in 0.5.0. Once the cut heals, they must follow the new run's stop and start |
| `RivalRuns.*` | Rewritten, with the three marked tests now passing, the calendars always set back, and either run above. A cold start that the calendar used to decide is now refused, and `--force` must then give the later run's value, where it took the higher epoch |
| `AWriteNeedsTwoDisksAndSaysHowManyHoldIt` | Its stop on the last host must now be `unsaved`, and must be seen to act |
| `KnownBugStop.*` | Its stop is no longer confirmed, and [cannot be kept](bugs/stop-on-one-disk.md). The test of real processes demands exit status 3, and the audit has lost its excuse |

## One driver that never waits

- `tests/device/*`: the blocking `modbus::Client` is gone, so the same cases now run on the non-blocking `Driver` and `Line` through `bench.hpp`. The case of a request that is no longer wanted became `ModbusDriver.SendsNoMoreOutputsOnceItIsToWriteSafeValues`. A second reader compared the assertions: each has one as strict, and failures are now told apart by kind.
- `Diagnostics.UnsupportedFeaturesAreNamed` and `Unsupported.IsNamedInOneMessageThatSaysWhatToDo` demanded that any chart is refused. Charts run now, so they demand that of a step among statements and of a macro step.

`vendor_test` and `vendor_meaning_test` expected an L5X to be refused as a kind of file, and it now runs. The first lost that case, and the second uses an L5K. `logix_test` has what an L5X is refused for.

`vendor_test` and `vendor_meaning_test` expected Ladder, FBD and a `.ld` file to be refused, and they now run. The same cases use CFC, Instruction List and a `.lad` file.
## Multicast

| Where | Change |
|---|---|
| `Round.*`, the two `Lag` tests that count datagrams, `trips_of_busy_plant` and the marked test of the most segments | They run with `multicast = false`, and so exactly as before. Their limits are counts or multiples of unicast's datagrams. `Multicast.*` has its own |
| `Group.APrimaryThatHearsAgainAmongTheAnswersToItsLastRepeatScansFreshInputs` | It runs with and without multicast, whose first repeat goes to two segments of eight |
| `CpuPlan.SmallSegmentsCostTheLanesTooAndNotOnlyTheField` | It demands five CPUs by unicast, as before, and four with multicast, which takes about a third off the lanes' work |
| Random histories | Odd seeds have multicast. Even ones are as before |
| `carrying`, and two `Lead` tests | They see shared frames and claims too |

Checked by a reviewer, who ran the first row's tests with multicast: they hide no regression. `Round.*` differs only in exact counts, and the slow spell's bug does not show. The search with the most segments found no miss before it was stopped at 25 s.
The two `Lag` tests miss their ratios, with 1.7 for 1.33 and up to 5.4 for 4, because the usual count is a third. But that left the default with no limit, so `Lag.ALatePlantSendsLessWithMulticastThanWithoutAndMovesNoCopy` is new.
The other rows are as strict as before. `Multicast.AHostMayDieAsItFails` now excuses 8 seeds where it excused 20, and allows 2.1 periods for 2.5.

- `test_every_route_is_described_and_answers_as_described`: the new call `reset` must answer 400 there, since that plant drives no devices itself. `test_a_lock_outlives_its_primary` sees it succeed.

| With [recovery](recovery.md) | Change |
|---|---|
| `OneCoupler`, frames that wait | The rule changed: a scan's first frame is now answered however long it waited. The limit of two periods is still tested to the nanosecond, on repeats |
| `ALaneThatStalledGivesItsPartnerAMoment` | The detector is now told of the stall, where it guessed. The expected time is the same |
- `web/test_advice.py` follows the page's `vplc reset` for a locked coupler, where the page gave `vplc coupler ... reset`. Reviewed: it is as strict, since it still runs the page's own command and waits until all is well.
- `install/test_three_machines.py` gives `--new` wherever it expects a format, and once where it expects none. Reviewed: no limit or timing was loosened, and `--new` makes the check of an unmounted volume stricter. But the refusal that it expected without that word was wrong, and left the plain command untested on a new plant. In its place the test now expects success with nothing formatted, begun, enabled or started. The plant that gets a machine at another address is now begun by `vplc format`, and the replacement at the same address is first set up with its cables out. The reviewer made these last changes. [A second reading](#second-reading-steady-tests-starts-and-holds) follows.

## Disk wear

| Test | Change |
|---|---|
| `LogTest.StaysBoundedAcrossRestartsAndKeepsIdleControllers` | A log may now grow to eight times its states, where it was three. The test's bound is still twice that, and it saves three times as often |
| `SlotTest.ASaveThatRacesTheWriterIsNeverStoredInPart` | Only retained bytes are stored, so it compares a retained table of 800 bytes, and not the whole of a small image |
## Second reading: the drill's faults, and recovery

A model that wrote none of these changes read them.

| Change | Verdict |
|---|---|
| The fault `slow` | Right, since it now does what the manual says. But it is not as strict: `slow:2x` is milder. No test has a limit that depends on it. A figure at `2x` cannot be compared with one of 0.5.0, so a gain must be shown at `3x`, or with this fault in both builds |
| The field's workers | Right. A worker that is back checks its own watchdogs, so no trip is passed over. It speeds up the couplers' answers after a pause, so a gain of the hosts must be measured with this field on both sides |
| `OneCoupler`, frames that wait | As strict for the new rule. Both sides of the limit are tested |
| `ALaneThatStalledGivesItsPartnerAMoment` | It had become weaker: it was handed the time that it expected, which the product no longer gives. It now takes that from `after_stall`. After a stall of two periods the wait is 1.5 periods, where it was an eighth of one |
| `LagTest`, now `RecoveryTest` | It was not listed. All four keep their inputs and expected values |
| The simulator's `Worker` | It was not listed. A lane with a CPU spins, as a real one does, and any stop within a scan now keeps it from announcing an overrun. No check or limit changed |

`test_a_deploy_changes_the_setting_of_a_running_controller` has gained two refused deploys.

`test_every_route_is_described_and_answers_as_described` now wants 200 from `reset`, as from any other call. It had failed since that call began to serve couplers too. [A second reading](#second-reading-steady-tests-starts-and-holds) follows.

The one seed of `StallsThatAreHarmlessTogetherTripNothingWhenTheyComeApart` no longer trips, but others do, so it now looks among ten.
`APauseOfAnyLengthMovesNoControllerAndLeavesNoStorm` is new. Its first draft allowed 1.5 times the usual datagrams in five periods, which was missed with 1.55. It allows twice.

| With [a host's share](a-hosts-share.md) | Change |
|---|---|
| `test_what_is_refused_changes_nothing` | A force no longer blocks a deploy. It now shows the three edits that a force does block |
| `SizeTest` in `test_etcd_access` | A large revision now fits etcd's default, so the refusal is tested with a lower limit. `test_large_plant` has the default |
| `OnlineChange.IsNotMadeWithAForceThatItWasNotPlannedFor` | Only renamed |

## Second reading: disk wear and writes in groups

A model that wrote neither change read them.

| Change | Verdict |
|---|---|
| `LogTest.StaysBoundedAcrossRestartsAndKeepsIdleControllers` | As strict for the new rule. The bound grew by no more than the rule's factor |
| `SlotTest.ASaveThatRacesTheWriterIsNeverStoredInPart` | As strict. It still wants each byte to be of the checkpoint's scan, and the table is larger than the old image |

`test_the_hosts_give_their_memory_back` now waits until the growth has stayed under its 8 MB for 40 looks in a row, where it looked once. Under overload the clients give up after 10 s
while the primary still parses. The growth was then 76 MB, and 2 MB nine seconds later. A second reader found it as strict: memory that is kept never passes.

**Reviewed:** the changes to `vendor_test` and `vendor_meaning_test` for charts, L5X, Ladder and FBD are as strict as before. Each demands the same of something that is still refused, and the dropped L5X case is covered by `Logix.OneRunListsAllThatIsNotSupported`.

`Logix.TheDescriptionGivesTagsAddresses` demanded no warning, though its rung read a bit with no address. It now demands a warning that names that bit, and none once the bit has an address.
`test_every_route_is_described_and_answers_as_described` now wants 200 from `reset`, as from any other call. It had failed since that call began to serve couplers too. A second model read it: `reset_locks` answers `done` where nothing is locked, as the manual implies. The checks for 401 and 403 stay, and the answer is now held to the schema of a success.

`NoStopValuesTest` ran hosts on a file with no `stop_value`, which they now refuse. Its test of the alarm became one of that refusal. The delayed start and the stop that must be made are now tried on a stored revision without the key. [A second reading](#second-reading-steady-tests-starts-and-holds) follows.
`Logix.TheDescriptionGivesTagsAddresses` demanded no warning, though its rung read a bit with no address. It now demands a warning that names that bit, and none once the bit has an address. A second reader found it stricter.

`test_a_reset_reaches_only_the_coupler_named_and_only_in_time` reset a coupler just after it had thawed its field. On a busy machine the device was still absent, and the reset was rightly refused.
It now first waits until that device is served again, and demands that it is still locked. A second reader found it stricter: every old check stays, and the device must also get only zeros before its reset.
A model that wrote none of the three changes for a host's share read them. Each is as strict as before for what the product now promises.
The refusal of forces had also covered a new coupler at a forced address, which `test_a_forced_output_is_not_wired_to_a_new_coupler` now does.

Three tests that kill `vplc up` now start nothing until its processes have ended. One failed once because a host that had lost its command line still held its data folder. No assertion changed.

`test_a_dry_run_or_a_mistake_changes_nothing` now hides a data folder from `vplc setup` alone. The running host had once written to the empty folder first. No assertion changed.

`test_a_panel_that_opens_a_connection_for_each_write_is_not_refused` failed once under load. A connection's opening is put on the primary's clock by one reply, and seems earlier by that reply's delay. Beyond the 10 ms that an answer waits, [that errs towards a refusal](panel-stops.md#the-rule-for-a-tag-with-a-stop-value), as it must. With a host that was frozen for 60 ms again and again, 3 of 365 such writes were refused. The test still needs twenty writes in a row with no pause, but a refusal now begins the count anew, as an exception did. That alone would miss rare refusals, so a new test allows none after a pause of 200 ms, unless the write itself took longer. Rare refusals within that pause are no longer caught. Starts and setpoints that only prepare a test there, in `test_panel_commands.py` and in `test_two_networks.py`, now connect again. A refused stop still fails at once. [A second reading](#second-reading-steady-tests-starts-and-holds) follows.
Tests that move a device to the field `west` waited for `lost` or `stopped` before they started that field, and two gave up on a busy machine.
The primary's host had taken the revision up last, just after it had paired a rebuilt seat. That standby then needed a coupler's vote, so the state was `unknown`, with its host as `stranded`.
Delaying one host's answers from etcd by 30 to 60 ms gives the same. `rebuild_for_west` now takes that state too, if no host is unasked or awaited. Other rebuilds wait as before, and no later check changed. [A second reading](#second-reading-steady-tests-starts-and-holds) follows.

A second reader checked `rebuild_for_west` and the panels' new connections. The first is a wait, and every assertion after it stays. The second is a little weaker: a rare refusal within 200 ms of another write now passes.

The drains of `test_reshape.py` are now repeated if they are refused because another host seems to be down. One was, under the sanitizers, while that host stood for over a second. Any other refusal still fails, and so does one that lasts. [A second reading](#second-reading-steady-tests-starts-and-holds) follows.

`DoesNothingInAPlantWhoseCyclesHaveBegunAnew` sent one reset that was 1,000 cycles ahead. It now replays a recorded one in every cycle up to its own, after a coupler's boot and after a segment's. [A second reading](#second-reading-steady-tests-starts-and-holds) follows.

The tests of `Departure` went with it. `Rewiring` and `RigTest` test the notices that replace it, and the simulated deployer now numbers its revisions where couplers change.
`test_unfinished_removal.py` and `test_field_behind.py` now force a variable that the new program lacks, since [their force held nothing up](bugs/restarted-field-leaves-a-leaving-coupler.md).
`test_a_field_with_no_host_learns_that_it_is_void` expects the field with no token to refuse the revision for want of a host's acceptance, not for the revocation. [A second reading](#second-reading-steady-tests-starts-and-holds) follows.

## Steady tests

[The reasons](steady-tests.md) are apart. [A second reading](#second-reading-steady-tests-starts-and-holds) follows.

| Test | Change | What it could hide |
|---|---|---|
| All on `PlantCase` | A status is asked again for up to 10 s, while a host that runs has just fallen silent | A host that now and then answers late |
| The same, and the audit's drains | A drain that is refused for a host that is down or cut off is repeated, and so is a reset that did not count | A needless refusal that passes |
| The same | Most polls of the status run without the checks of globals and leaks. A test's first has them, and each sixteenth | A leak in a rare path of `vplc status --json` |
| All | Temporary folders are in memory | What only a real file system does. Set `TMPDIR` for that |
| `StaySafeTest`, the locks of `test_trips`, `test_permits`, and the restore in `test_lost_revisions` that awaits the old field | The watchdog is 4 s, where it was 500 ms. `StaySafeTest` also waits for each new field | A gap between those two times |
| No trip in `test_trips` and `test_rekey` | The periods are 400 ms and 1 s. The watchdogs are as many periods as before | A gap of fixed length |
| The page's generated plants | The watchdog is 3 s, and three freezes outlast it | |
| Hosts that only their field notices, in `test_unheard_hosts` | The watchdog is 20 s | |
| Dropped multicast | The field's trace must have no safe spell, where the hosts had to count no trip. They count one for three silent scans, whatever the watchdog | A silence below the watchdog of 5 s. `Multicast.*` bounds it on simulated time |
| The count in `test_three_machines` | It may have grown by the starts that the device has logged, since that echoes its motor to the barrier | |
| `test_far_etcd` | It compares when each sign was made, and not its lease, which one slow answer replaces | Needless new leases |
| Moves to another field | The deploy may end with status 3, if it names a copy that may take over | That doubt where there is no such copy |
| The alarm of `test_converge` | It forces a variable that the next program lacks. Its old force no longer held up the change, so it raced the hosts | |
| `RewireTest` | The watchdog is 10 s, where it was 1 s | A halt for a silence between those two times |
| `test_parts` | Two faults that are 0.1 s apart on two machines may be in either order | |
| The first test of `test_slow_clock` | The emptied disk may be named as not caught up, too | The vaguer of two true messages |
| Multicast in `test_wire` | The count may lag the cycle by the scans before its first output, the same for all couplers | A needless wait at the start |
| The missing names of `test_stream_limits` | Each 5,000 have two minutes, where all had | Slower look-ups |
| The named disks of `test_runs` | It waits for all hosts before the resume | |
| `test_whole_plant` | Histories that are all empty no longer count as agreeing | |
| `test_out_of_reach` on two hosts | The period is 400 ms, so that the primary dies before it misses its field | |
| `test_late_repeats`, `test_dead_cabinet`, `WorkerTest.*`, streams | They wait for a port, for both hosts, for an answer to a repeated question, and for two minutes instead of 5 s | |
`ADeltaHasTheFormatThatHostsExpect` expects a line's masks before its bytes, and `EveryMeansWritesAndReadsTheSameDelta` runs all three codecs. `ASnapshotLeavesOutOnlyASeatWithNoNews`
replaces the test for vacant seats, since [a snapshot now leaves out calm seats too](scan-roofline.md). [A second reading](#second-reading-steady-tests-starts-and-holds) follows.
`FirstScan.AnyHostMayDieAfterAnyDatagramOfAStart` is stricter: it excuses a start only if the two other hosts differ on it, and no longer for the state of the starter's log.

## The second round on timing

[A second reading](#second-reading-steady-tests-starts-and-holds) follows.

- `Resets.ThatAreLateOrRepeatedReleaseNoLaterLock` asked for the primary in the microsecond of a handover, and threw. It now waits up to a period for one. Its checks are the same.
- `ScanWatchTest.AKnockAlsoCountsForAScanThatHasYetToBegin` looks 0.2 of a period after the knock, and not 0.5. A knock now counts for a quarter of a period, since standbys knock again before they claim.
- The marked test of the history `vital` 38001986 is removed. Its seed no longer meets the bug, which `KnownBugStorm.AControllerThatLostNoCopyComesBack` still marks.
- Two tests of `KnownBugTwoFaults` now keep their deadlines in all 1,000 seeds, and demand that as `TwoFaultsWithNoLead`.
`PulseTest` follows the history's link to the condition's own capture, where it took the newest link, which a stall can make that of a trip. It sends no further pulse while it cannot read `Stopped`, and it also checks the last changes.
`FlightRecorders.AgreeOnEveryScanThatTheyShow` gives its reels empty names in place of none, as a host does. [A second reading](#second-reading-steady-tests-starts-and-holds) follows.
`opcua.test_tags` expects `BadNodeIdUnknown` for a removed tag, as a read gives, where it expected the library's `BadNodeIdInvalid`. It also demands values again once the tag is back. [A second reading](#second-reading-steady-tests-starts-and-holds) follows.

## Second reading: steady tests, starts and holds

A model that wrote none of these changes read the lines that they removed or loosened. It ran no mutants. These had become weaker, and are restored:

| Where | What passed | Now |
|---|---|---|
| The checker, with a field that is behind. It was not listed | Any output that was held to the end, if one field gave no answer or never checked its watchdogs | The excuse ends after 5 s |
| Dropped multicast | A trip that the hosts count and no coupler had, which [was a bug](bugs/short-silence-counted-as-a-trip.md) | The count must be 0 again, and the trace is judged too |
| Repeated drains and statuses, also in `test_reshape` and the audit | A first attempt that always fails | `test_first_attempts.py` needs three of each in a row |
| The first test of `test_slow_clock` | The loss of the very message that it is for | It needs that message, and tries a new plant if it gets the vaguer one |
| `ASnapshotLeavesOutOnlyASeatWithNoNews` | A vacant seat that stays left out once it has a copy | It must be given again |
| The last changes in `PulseTest` | A list that never says "for one scan" | It must say so exactly if the next change is one scan later |

These are weaker, and stay so:

| Where | What passes |
|---|---|
| Repeated drains, resets and statuses | A needless refusal or a late answer that is rare. A busy machine gives the same |
| A panel's new connection | A rare refusal within 200 ms of another write. Twenty writes in a row must still be made, and no stop may be refused |
| Longer watchdogs and periods | A gap or a halt of fixed length below the new time. Only the simulator and the drills bound those now |
| Moves to another field | Status 3 with that one message, even if it always came |
| Multicast in `test_wire` | Outputs that all lag their cycle by the same number of scans |
| Polls with no check of leaks, folders in memory, `test_stream_limits` | What their rows say |
| `vital` 38001986 | Nothing but the scripted test marks its bug now |

These are as strict as before, or stricter:

| Where | Why |
|---|---|
| The count in `test_three_machines` | The device logs only changes, so with no trip it must be exactly 77. It may never be less |
| Its plain `vplc setup`, and its hidden data folder | The refusal became checks that nothing is formatted, enabled or started |
| `NoStopValuesTest` | Two more commands must refuse the file, and the expected failure must pass |
| `kill_up`, waits for `lost` or `stopped`, and the other added waits | No assertion changed |
| `APauseOfAnyLengthMovesNoControllerAndLeavesNoStorm` | Twice is what one repeat of each frame gives, though the limit was raised only after a miss. The next five periods must be within a tenth, with no claim |
| `StallsThatAreHarmlessTogether...` | More seeds must pass before its mark can go |
| `test_far_etcd` | A sign that lapses is made anew, so the promise itself is checked |
| `test_parts`, `test_out_of_reach`, `test_whole_plant` | The same faults and outcomes are demanded, and an empty history no longer agrees |
| Forces on a spare variable | They now hold a deploy up, as those tests had meant to |
| `Departure` | Its timers are gone. A removed coupler must still be safe and dismissed before it leaves |
| The replayed reset, the field with no host, `FirstScan`, `TwoFaultsWithNoLead`, the end of the excuse for a removed host | Each has more cases, or one excuse less |
| The deltas' format, the knock's quarter period, `Resets`, `FlightRecorders`, the capture in `PulseTest`, a removed tag in OPC UA, macro steps | Each demands as much of the new behaviour |
| [The last wrong answers](#the-last-wrong-answers), and [a stop on one disk](#rival-runs-and-a-stop-on-one-disk) | Expected failures became refusals that are demanded, and the audit lost an excuse. Of the rewritten `RivalRuns` only the names were read |

## Another reading of the tests for speed

A model that wrote none of them read their diffs, and ran no mutants. The tests of deltas, knocks, `Resets` and `TwoFaultsWithNoLead` are as strict as before.
`Search.DoesNotWaitOnceAStandbyIsMissing` was not listed. It allows two periods where it allowed five, but its standby now dies long before the spare host starts.
## An empty macro step

`Unsupported` expected that macro steps in PLCopen XML are refused as unsupported. They now run, so that case is gone. `ChartFile` demands the refusal of the same empty macro step. A second reader found that this hides no bug: the same element is still refused, as an ordinary error.

## A search that is reset bit by bit

`Logix.ASearchThatIsResetLooksAtEveryElementInEachScan` now clears `EN` too, since a search whose `EN` is set [goes on after `POS`](logix.md#what-the-refusals-asked-for-next). It expects the same values.
A second reader found it as strict for the new rule, whose other side has a new test. But the old rung was the real filler's, and nothing now tests what that gives. The rule rests on an emulator, and on no controller.
A second reader finds it as strict for the new rung, but the old rung now skips element 0. `ASearchThatIsRewoundOnATrueRungFindsEntriesThatCountFromOne` covers that.
The filler needs no more, since it checks its entries from 1. An older export of it set `POS` to 1 before the search, and the later ones set 0, which fits a search that steps first. That is an inference, and no controller was run.

## The memory of captures

`KnownBugCaptures.TheirLimitsTogetherFitAHostsMemory` added up limits that are now within one budget. `Captures.TheirLimitsTogetherLeaveAHostHalfOfItsMemory` adds the reels to that budget, against 128 MB in place of 256.
Two more tests show that reads and waiting captures keep to it.

A model that had not written it found the new sum less strict. A capture joins the queue whatever reads have claimed, so 56 MB can come on top of the budget until those answers are sent.
`Captures.FitAHostsMemoryEvenIfAllTripWhileReadsHaveTheWholeBudget` now holds all three, which make 184 MB, to the first test's 256.

The shelf's tests now name the controller when they ask for its problem, and expect the same words.
A second reader found that the old demand of 256 MB is met, and that the two tests check both the refusal and the recovery. But the sum of 128 MB holds only if the captures wait first.
Those that come while reads hold all 80 MB are kept too, so the limits allow 184 MB until those reads end. The shelf's test has that order, but checks no total.

## Second reading: a dropped connection, and a restart's repeat

A model that wrote neither change read both. Neither loosens a test.

| Question | Verdict |
|---|---|
| Can a search that [asks again after a reset](steady-tests.md#a-crowded-host-taken-for-a-dead-one) loop? | No. Its deadline is checked at each step, and a host is asked at most every 20 ms. Against four listeners that reset every connection, a read, a write and a stop each failed after 10.1 s and at most 1,801 connections. A drain failed after 0.5 s |
| Can it repeat a change wrongly? | No. The new flag matters only if no byte of the request was sent. Any other attempt was asked again before too, and keeps its id |
| What does it cost? | Behind a proxy that takes connections for dead hosts and resets them, a command may fail only at its deadline. Only a test of a flood covers the flag, and that by chance |
| Is [`not_lost` on a repeat](steady-tests.md#a-restart-answered-as-its-own-repeat) right? | Yes, within a run and on any copy, since the id is in the ledger. The request is the same as before, and the test has both answers |
| And after a further loss? | The id is not stored. So once another restart has resumed the controller again, a repeat of the first says `not_lost`. Nothing is changed by it |

## A backlog gets one answer

In `OneCoupler.AnswersOnlyTheFirstFrameOfAScanOnceTheyWaitOverTwoPeriods`, the second scan's frame now arrives after the first answer has left, since [one that was waiting by then gets none](storms.md#a-field-that-is-behind).
`AnswersOneFrameOfABacklogAndAppliesAll` has the former order.
A second reader, who ran nothing, finds the pair as strict. The first keeps all its assertions. The second reverses the old demand, as the rule does, and still needs every frame applied, and an answer to one that has waited just two periods.

## No repeat on a new connection

The repeat of a Modbus request [let an old value land last](lossy-host.md#the-repeat-and-order), and is gone.

| Test | Change |
|---|---|
| The two tests of the repeat in tests/device/line_test.cpp | Removed with the repeat. `NoWriteOvertakesOneThatAThreadOfTheDeviceStillHolds` fails with it |
| `Lease.AHostThatLosesManyPacketsSeldomStopsTheLine` | **Weaker.** The simulated driver now waits 200 ms for a lost answer, as the real one does. The bound at 5% is no longer met, and is an expected failure with the same limit. A bound at 30% is new |

A model that wrote none of this read the change, and ran nothing. The reason holds: a trip is safe, and an old output is not.

| Test | Verdict |
|---|---|
| The two that are removed | They hide nothing, since no code that repeats a request is left. The new one demands the order at the device. A slow machine can make it miss a repeat, but cannot fail it short of its minute's timeout |
| The bound at 5% | Weaker, as it says: 68 histories of 100 stop, for a limit of 2. The mark passes for any count above 2, so it would not notice a worse one. The known issues list it |
| The bound at 30% | It does not replace that. Its limit of 3 is one above the measured count, and far below the 67 with no rule |
| The repeat of a handshake, which stays | **No test aims at it.** The first removed test made the real driver change to a new connection. The simulator only imitates its time |

## The full check's excuses, by a second reader

These verdicts on `tests/audit/full_checks.py` come from reading it against the manual. The full check was not run again with the changes.

| Excuse | Verdict |
|---|---|
| `is_switching`, for `false_safe` | It hid a broken promise: `stopped` while the machine ran on. Removed. Only a stop that is confirmed within the window excuses that now, since a stop of one scan leaves no gap that the check sees |
| `is_switching`, in `idles` | Too wide. A lane that stands still confirms no stop, so one that was asked for excused `protected` and `good` for as long as that lasted. A stop must now be confirmed within the window or the second after it. A start under way still excuses, since the status shows it before it is secure |
| A power cut, in `idles` | Kept. The cut must come within a second before the answer, or three periods after it |
| Six scans for a lock | Kept. It allows a listed bug, for the guard alone. It counts from the first status that hides the lock, and anew for each primary, so a lock that is hidden for up to about 2 s and 12 periods can pass |
| Devices' gaps on a lossy cable | It hid a broken promise, and is removed. The manual allows three periods, and a wait for TCP explains a longer pause without making it right. It also covered cells on other hosts, until the next fault. The known issue now names the pause |
| Devices' outputs near a restart | It hides no promise: two scans do share a number there, and order and writers are still judged. A wrong value would pass in the 5 s before a cut and the 15 scans after it. It also covered the plant's first 15 scans, which it no longer does |
| The status's 200 ms in `docs/api.md` | A correction. 0.5.0 said that one survey serves for 200 ms, and only the rewritten manual said more. It now also gives the survey's wait, and the 1.5 s for a crowd |

`Status.ShowsNoStopThatATakeoverUndoes` has lost its mark, and is otherwise as it was.

## The full check dated a power cut late

`idles` allows for a first scan whose outputs a power cut forestalls. It took the cut's time from the `off` span, which begins only once all 30 disks have been mounted again.
In seed 11 that was 1.5 s after the hosts froze, so a true `protected`, 73 ms before the cut, was reported as `false_protected`. The cut now has a note of its own, and the window is as wide as it was.

A second reader compared that with the run's logs and notes, and ran nothing. **The reason holds.** The controller began its run at 12.375 s and was `protected` at 12.427 s, with both standbys logged. The last line of any host is of 12.500 s, and `off` began at 14.01 s.
The status came at 13.06 s, so at a period of 200 ms a cut counts from 12.06 to 13.66 s. The 73 ms go by that last line, since the run has no note of the cut. For the same reason, it cannot be judged again.
The window is as wide, but excuses more: it now covers the last three periods before a cut, as was meant, where it mostly covered dead hosts. It does so for any controller, and not only for a first scan. That is up to 6 s at a period of 2 s.

## A relaying host's address

`HttpTest.ThePrimaryLogsWhoChangedWhat` expects `via` before the relaying host's address, where it expected a second `from`. It asks for the same two addresses.

## A panel's delayed setpoint

The test of U9 was an expected failure, and must now pass for panels at different addresses. It counts only tries within the 10 s of the rule. The case of one address stays an expected failure.

## Revocations in the keys folder

Every host now reads `revoked.json`, and the tests' hosts share one keys folder with the command. So the tests in `test_token_lists.py` and `test_token_trust.py` that lose a revocation now delete that note first, as if it had been made on another machine. Two would otherwise get 401 where they demand 503, and the others would pass without etcd or the peers. No assertion has changed.

## A receipt that may come in time

`test_a_write_outlives_a_removal_and_then_the_loss_of_a_disk` failed twice under load, since its resume demanded `--force`. With a pause of 2.5 s before its power cut, it fails that way on a quiet machine too.
A receipt goes out about once a second. If one gets to c's disk in time, the resume sees that b is an older copy, beside the empty d. The manual has it refuse then, so the test had relied on a quick machine.
It now takes that one refusal and forces the resume. It demands the confirmed value either way. To wait for the receipt would also give c the write, and so test nothing.
## A busy lane's only standby

Its expected failure failed for the wrong reason: it expected a standby in its primary's rack. `BusyLane.KeepsItsOnlyStandby` has the same load and seed with that host in a rack of its own, and must pass.

## Second reading: the last fixes

A model that wrote none of them read the removed and changed lines. It ran no test of real processes.

| Test | Verdict |
|---|---|
| The slow link, too many names, the new TLS key, the old map, the ring that divides, the held link, `Initial` | As strict. Each lost its mark, and keeps its demand |
| The relaying host's `via`, `Rewiring`, `test_flood`, `test_slow_births` | The same inputs and limits |
| The first member of etcd | Stricter. It runs the cluster, where it compared settings |
| A panel's delayed setpoint | Weaker only for a delay of over 10 s, which the fix does not cover |
| A removed action that is a `VAR_IN_OUT` | It demands that the change waits, where it demanded that the action goes off. No change may leave it on |
| The tests of lost revocations, and OpenPLC's `LIMIT` | As strict. No assertion changed, and two marks are gone |
| `test_a_write_outlives_a_removal_and_then_the_loss_of_a_disk` | As strict for the value. **Weaker** for the resume: that one refusal passes even where no receipt came |
| Missing code, the segment with one port, and the trip under another primary | As strict, or stricter, with no mark |
| `BusyLane.KeepsItsOnlyStandby` | Its mark went with no fix, since the test was wrong: two of its four hosts shared a rack. The seed and the load are the same, and it now watches for 10 s |

## What was given back

| Loosened with no fix | Now |
|---|---|
| The cut in two steps | Restored as an expected failure, with its cut of an hour |
| The lost last word | Restored as an expected failure, but with an outage of 1 s. It now has its 2 s too |
| Cycles after two forgotten resumes, and 40000 in `test_sparkplug` | Restored, and must pass |
| `KnownBugSupersededPair` | It was still missing, and is an expected failure again |
| A stop on one disk | An expected failure of real processes |
| The flood | `test_flood` demands a turn for another address |
| A failed resume that ends the old run | **Still loose.** It may, if it answers `unknown` |
| No couplers on two hosts | **Still a refusal,** with [a checked proof](bugs/kb22-two-hosts.md) |
| `vital` 38001986 and `crossed` 81530971 | **Still no seeded test.** A scripted one marks the first one's bug |
| `Multicast.AHostMayDieAsItFails` | The 52 seeds with no excuse must now stay under 1.5 periods, and take up to 1.23. **The other 8 still have 2.1.** `KnownBugMulticast` marks their case |
| The burst after a pause, and the two `Lag` tests with no multicast | The burst may be 1.75 times the usual, where 2 passed. It has grown from 1.55 to 1.69 unseen, so the first draft's 1.5 is still missed. Both `Lag` tests run with multicast too, with limits just above what it takes |
| The simulated operator's forced resumes, starts and resets, and its excuse for a removed host | **Still loose** |
| The checker's last 5 s, and `slow:2x` | A drill waits until each field has checked its watchdogs up to the end, and has no result if one that answers never does. `slow:2x` does what the manual says, and no test's limit depends on it |
| Repeated drains, resets and statuses | A drain that is refused for a cut is no longer repeated, since that was a bug. The rest is **still loose.** `test_first_attempts.py` catches only a steady failure |
| Longer watchdogs and periods, status 3 of a move, panels that connect again, `test_wire`, the time for names, and folders in memory | **Still loose.** On a busy machine the old timings fail with no bug |
| The rolling upgrade | Gone with its promise |
## A dead field's device

The expected failure `test_a_field_that_died_leaves_a_moved_device_alone` now feeds the mock device's watchdog as it sets the outputs. On a machine that had been up for 1,000 s, the mock dropped them by itself, whatever the field did.

## Held rings, and a backup's heading

The new tests of held rings ask only for a start, since that part of their fix was undone. An expected failure has the values.
`SavesTheLocatedVariablesOfBlocks` expects the heading that every backup now has. Neither change has had a second reader.
`test_an_old_or_empty_disk_does_not_bring_it_back` deletes the note that all its hosts would now share, as the other tests of lost revocations do. Its assertions are the same.

`test_missing_code` deployed while its last host did not answer yet, which rightly exits with 3. That showed in 8 of 12 runs with sanitizers. It now demands the alarm of every host first, and passed 36 of 36.

## Answers that need evidence

- The expected failure of a command's event demanded a second copy of it. It now demands that the answer says there is none. That of a lock in a takeover demands "locked" or "may be locked" at every quarter of a period, and "locked" at the end.
- `Report.GivesTheLongestWaitInTimeAndInPeriods` demands both waits, in the other order. The tests of resets demand "Released".
- `Lease.AHostThatLosesFewPacketsSeldomStopsTheLine` has its bound at 5% again, and one at 1%, since [lost answers](lost-answers.md) are now found.

## A second reader of the turns and of the answers

| Test | Verdict |
|---|---|
| The page's `ALL_IS_WELL` | It was looser: a page that always told of missed periods would have passed. It is strict again. All 38 tests of the five files that use it passed once so, on 32 CPUs with a load of about 100 |
| The two `Lag` tests, the burst after a pause, `PASSING_REFUSAL`, the firewall's paths, the drained host's copy, the slow task's pulses, and "Released" | Stricter, or as strict |
| The event of a confirmed force, and the lock through a takeover | They ask for less than their expected failures did: a true answer, but no second copy and no sure lock. The manual promises no more |
| `lifecycle.sh` | `vplc shutdown` has replaced its stop of all services, and it still checks the setting afterwards. It was read, and not run |

## The corners of CODESYS

A model tester who wrote none of these changes read them.

| Change | Verdict |
|---|---|
| `tests/released` compiles by the rules of 0.7 | As strict, since a stored revision has those |
| A string's index is refused at 4, where it was at 3 | As strict. The closing zero may now be read |
| The refusal of an open order names the key, in place of the comment | As strict. The comment is still run |
| Seven expected failures of `KnownBugCodesys`, and that of `LIMIT` in OpenPLC | Gone with their fixes. The three that are not fixed remain |
| `PastedTextRoundsAsItDidThere` | Gone by a decision: plain text keeps the standard's meanings. Its successor demands both results |

## Presses, and panels' conflicts

A model tester read these changes.

| Test | Verdict |
|---|---|
| Three of `PulseTest`, `SlowTaskTest`, and the test of a start in a later part | Gone with commands of several writes. The last one ordered a pulse and a later value. [That order is back](bugs/pulses-of-one-command-lose-their-order.md), and so is the test's command |
| The other tests of pulses, and `NeighbourTest` | As strict, or stricter. They now wait for a value that goes with the press, since no read shows one |
| A pulse in a wait | **Weaker.** The expected failure demanded that any pulse is seen. Now only a declared stop is, and another is refused with an alarm. It stays so, since to keep any pulse would let a jog come late |
| Panels that write different values in a cycle, and two connections that take turns | **Weaker, with the promise.** They demanded no exception, and now expect one or allow a repeat. Two more tests demand no exception again, of panels that poll. Without polls, such a write cannot be told from a delayed one |
| A panel that connects for each write, and the two delayed setpoints | As strict, or stricter |
| The stalled relay | It tried 5 times, where the expected failure tried 30. It tries 30 again |
| A stop press in a halt, in three tests | They demand `unknown`, where they demanded `done`. The expected failure demanded that the stop outlasts a deploy. Its successor demands only that it is not confirmed, and that the next is seen |
| `stop_value` with no address, and `no_room` | They follow the new rules, and are as strict |

## Links, and values after a change

A model tester read these. Each new unit test names a message or a value that the old code could not give, though none was run against that code.

| Test | Verdict |
|---|---|
| The expected failures of a shifted array, a reordered index, a reference to a temporary and a resent link | Stricter. Each now demands the exact value, message or size |
| That of a changed task's gap | **Weaker, with its promise.** The gap may still be longer than either interval. The test demands its exact length, and that the plan names it |
| That of a removed instance's action | **Weaker, with its promise.** The lamp stays on after consent. A running controller must refuse |
| That of a held ring | As strict for a ring with `initial`, which is the only kind that a deploy takes. A stored ring without it [is still a known issue](bugs/ring-passes-on-a-rehearsed-value.md) |
| Twin enumerations, a stopped chart's action, and a link added in a stop | As strict. The first is now a unit test |
| `AReferenceToATemporaryLeadsToNoOther`, and `AsksBeforeAnEditShiftsWhatWasStoredByNumber` | As strict. The reference must reach its own temporary, and an unedited program must need no consent |
| `OneWithNoIndexesFillsNoArrayThatHasGrownSince` | Its check of the summary is gone with that text |
| `test_released`, with `--by-position` | **Weaker for one controller's backup** of 0.4.0 or earlier, which no longer restores unasked. That of the whole plant again must, unless its program was edited |

## A second reader of pulls and stopped deploys

| Test | Verdict |
|---|---|
| The two tests of going back to files | Gone with their feature. `test_no_host_goes_back_to_files` demands that every host waits, even with `--accept-loss` |
| The host that missed the last deploy, and the files that leave values behind | As strict, with the deploy that the manual now asks for |
| Hosts that wait for a revision from their own machine | Replaced by a stricter test, in which they run it. `test_one_seat_that_has_it_keeps_the_old_program_off` still demands the wait |
| The expected failure of a late etcd | It deployed as from another machine, and demanded the new revision. Its successors demand that only on the hosts' machine, and status 3 elsewhere. So it asks for less: the answer is true, but the old program can still start |
| The expected failure of a refused file, and `forget_the_deploy` | As strict |

## The upgrade with no stop

A model tester read these changes. The test of upgrades with a stop is gone, and with it every run of the programs of 0.5.0 and 0.6.0. Their stored data is still tested.

| Test | Verdict |
|---|---|
| A stopped plant, a stop and a drain, a rollback, a host that was left out, and going back | As strict for 0.7.0, in `upgrade_cases.py` |
| A plant that is stopped or killed while a client writes | **Weaker.** Those cases now write before the stop. Only the rolling test writes throughout, and it never cuts all hosts |
| A fault that outlasts the upgrade | It had no successor, and now has one |
| `ChangedPrograms` and `TwinCatProgram` | Gone with their feature: a stored revision now keeps its meanings |
| The unknown log format, and messages that are cut short | As strict. Format 5 now exists, and a message without its last byte is one of 0.7.0, which a new test demands |
| `lifecycle.sh` | Stricter. It restarts hosts in turn, and demands one run throughout |

## Stock devices, by a second reader

| Change | Verdict of a model tester |
|---|---|
| `test_stop_in_a_wait` repeats the stop until it answers "Stopped" | It demands safe outputs at that answer, with no excuse. It would not notice a first stop that fails |
| `test_busy_at_removal` loses its expected failure | Stricter, since it also demands the exit status |
| Two plants in `direct_devices_test` gain an `own_watchdog` | As strict. The new warning has a test of its own |
| The expected failure of a standby with no inputs became `NoInputs` | Stricter. It closes both other hosts' ports, since a sound third now steps in |
| `Lease.AHostThatLosesFewPacketsSeldomStopsTheLine` | Stricter, but it passes because the simulator's driver was changed to imitate the fix. Only `lost_answer_test` tries the real one |

## Changed with CI's phases

A model that made none of these changes read them.

| Test | Change | Verdict |
|---|---|---|
| `test_a_network_that_drops_multicast_trips_nothing_and_is_named_until_it_is_mended` | It judges the alarm that it waited for. It used to ask again, and failed once when a copy had moved in between | The same demand on the text, and the same limits. **Slightly weaker:** one look must show the alarm, where two had to. Neither version shows that it lasts until the mend |
| `test_every_route_is_described_and_answers_as_described` | It makes the new call `shutdown` last | As strict. That call still gets its 401 and 403 in the loop, and must succeed at the end |
| Python modules with the sanitizers | CI runs only those of `tests/sanitized.txt`. See [CI in phases](ci-in-phases.md) | The names select the same modules as the patterns did. **Weaker than 0.7.0,** at 43 modules of 225. None of them uses `--xdp`, and none is from `e2e/install`, so run all modules before a release |

## Starts beside a missing server, by a second reader

| Change | Verdict of a model tester |
|---|---|
| `test_runs` stops the field, and expects "running on host03" in place of "needs host03" | The old refusal is gone with its feature there. But no test of real processes then showed the refusal that remains, so `test_absent_host` now has one |
| `test_one_disk` resumes after a clean stop with no `--force` | Stricter. It reboots the field, since the controller would otherwise start by itself |
| `wait_without_host3` leaves the field off, and `Resume.ItNamesEverySeatThatMayHaveAConfirmedWrite` resumes one host sooner | Gone with their feature. Both still demand a wait where one is due |
| `Unattended.ItWaitsForHostsThatBootMinutesApart` was renamed, and allowed 5 s in place of 500 ms. It has its name and limit back now | The 3 s wait is the feature. **Slightly weaker:** it no longer shows a prompt restart once the last host is up |
| The expected failure `test_two_hosts_start_after_a_clean_stop` reboots the field | Rightly narrowed, since the other case is fixed and has a test |
| `ForgetfulDisk.AStopThatTwoDisksHaveOutlivesTheRollbackOfEither` resumes with `starts` | As strict. Only the stored stop can then keep it stopped |
| The repeat of a dropped stop loses its expected failure | Stricter. It demands the exit status and the message |
| `vplc check` no longer names a literal with `$00` in it | Gone with its feature |

## Motion, by a second reader

| Case of `Unsupported.IsNamedInOneMessageThatSaysWhatToDo` | Verdict of a model tester |
|---|---|
| `MC_Power` became `MC_TorqueControl` | As strict. The first now runs, and the message must name the block that does not |
| `Tc2_MC2.MC_Power` became `Tc2_System.ADSREAD` | As strict, for a library that is still refused |

## Stock I/O, by a second reader

| Change | Verdict of a model tester |
|---|---|
| The expected failure `test_an_adapter_that_gets_no_outputs_is_noticed` became `NoOutputsFromTheStart` | Another case, and stricter for its bug: no scan may run, also after a takeover. The old one blocked the outputs of a proven connection, and demanded a trip after 3 s of a `watchdog` of 20 s. **It would still fail,** and was wrong to demand that. `NoOutputs` has that case with a `watchdog` of 1 s |
| `NoOutputs` uses adapters with no status, and waits for a new connection | As strict for those. No test takes the outputs from a running adapter whose status tells |
| `NoInputs` uses a stateful firewall | Stricter |
| `test_a_drill_checks_what_was_sent` pins the mock, and demands fresh inputs at the end | Stricter |
| `EnipDriver` flushes the outbox, and the freezer stops in `sendmmsg` | As strict. They follow the new way of sending |

## Live membership, by a second reader

Tests that were pinned to level 0.7 are as strict as before for that level. The question here is what still holds the default level.

| Change | Verdict of a model tester |
|---|---|
| Seven cases of `reshaping_test` became `FixedSeats`, and `seat_count_test` is pinned | Most are gone with fixed seats. Three said something that holds at any level, and nothing else checked it: a removal moves no other host, pinned controllers stay, and `standbys = 0` keeps the usual primary. They have twins at the default level now |
| `RelocationTest`, in three modules, and `RelocatedTest` are pinned | **Weaker.** No test of real processes then took a controller to no standby at the default level, and [that was broken](bugs/lone-disk-seems-old-after-a-rebuild.md). It has one now. A run that was given up, and whose host returns, is tried at that level only in the simulator |
| The simulator's `Reshaper` and `Mover` plan at level 0.7 | **Weaker.** Their random deploys, with removed controllers and failing disks, no longer meet the default planner. `members_test` has random faults, but gives its layouts to the hosts directly |
| Two cases of `test_deploy_guards` and one of `test_places` are pinned | Gone with their feature. The shrinking plant loses its expected failure, and gains a kill |
| A host that is not up yet may get a seat | As strict. It kills a host and demands a write, in place of reading the placement |
| `test_replaced_hosts` starts in place of resuming, and copies the old log to a in place of c | As strict, with the same values demanded |
| Seat numbers, revision numbers and messages in `test_reshape`, `test_late_etcd` and `test_true_answers` | As strict |
| Stock devices may have four hosts | As strict. Five are refused |
| The expected failure of a restart beside a dead host stops the third host later | Rightly narrowed. The old history is now a test that passes |

## Commands held through a restart

`Logix.MovesARotaryAxisByItsType` gave its first move in the first scan, which is now refused, so it runs one scan before. So does `Logix.JogsOnlyWithTheServoOnAndStopsByItsType`, whose error 5 must come from the servo being off. Neither lost an assertion.

## Changes of period and the head start, by a second reader

| Change | Verdict of a model tester |
|---|---|
| `reshaping_test` no longer demands a stop for `[tuning]` | Gone with its feature. `NewSettings.NoneChangesLiveBeforeTheCommitOfAnUpgrade` demands it at level 0.7 |
| `rewiring_test` marks the controller as halted when its period changes | As strict for the new run that it tests |
| `test_deploy` and `test_deploy_guards` change `model_seed` in place of the period | As strict. They demand the same refusals, for an edit that still needs a stop |
| `test_reshape` expects "Empty it first" for a new address | Gone with its feature. The deploy is still refused |
| `test_drill` and `history_test` gain a period and two families | Stricter |
| `PlantedInLinks` passes over a datagram with no parcels | As strict. Such a datagram has no values to alter |
| `APauseOfAnyLengthMovesNoControllerAndLeavesNoStorm` is unchanged | **Weaker than its name.** Its limits on frames [fail at other phases](bugs/pause-triples-the-frames.md) |

## A death just after a stall, by a second reader

Both changes were undone with the rules that they served.

| Change | Verdict of a model tester |
|---|---|
| `KnownBugProtection.NoPrimaryClaimsAgainOnceACutIsOver` builds the needless claim, in place of a seed of `links` that passes now | As strict. It counts the elections themselves, and still fails when the bug is fixed |
| At level 0.8, `Reshaper::finish` resumes a lost controller if its last deploy is refused | **Weaker, with a reason.** The resume is not forced, and the deploy must still go ahead. But that check no longer notices a controller that was lost needlessly amid a change of its seats |

## The files that lost the most lines since 0.7.0, by a second reader

A model that wrote none of these changes read each difference from e48a9027, and looked for what holds each removed case now.

| File | Verdict |
|---|---|
| The upgrade from the release before, deleted | Gone with its feature, an upgrade from 0.6.0 with a stop. `upgrade_cases.py` has its cases of files, deploys, stops, drains and faults for 0.7.0, and `test_released.py` opens what each release stored. **Narrower in one way:** no test runs a program of 0.6.0 that later releases refuse or narrow, on data that 0.6.0 wrote |
| `spec/panels/panels.pml` | As strict. The model moved to `panel_starts.pml` with no change |
| Seven modules of `tests/open` | Each of the 14 expected failures that left has a fix and a test that passes. Two demand something else than they did. A force whose event no other host fetched now says so, and can still lose the event with that disk. A removed instance leaves its action on only with consent |
| `lab/verify/deadline_check.cpp` | The same for a plant whose periods stay. A gap that touches a change of period is judged by the longer of the two, so a late first scan of a shorter period can pass. No pace is judged across the change |
| `mqtt/test_commands.py` | Gone with its feature, the parts of a command. `test_pulses.py` has a node's stop, its death and the slow task for presses. A loss of the broker in a press has no test, and the press no longer passes through the node |
| `st/tool_meaning_test.cpp` | Stricter. The corners that were expected failures pass in `codesys_corner_test.cpp`, and the rest stay expected failures. A string's index reaches its closing zero, as recorded |
| `deploy/test_lost_lines.py` | Gone with its feature, the return to files. The refusal that replaces it is tested with its remedy, and the wait for a revision moved to `test_stopped_seats.py` |
| `package/under_systemd.py` | As strict. The lines moved to a base class |

| A change made while CI was mended | Verdict of a model tester |
|---|---|
| Shared frames are judged at 20 and 100 ms, and rings of held links run under the rules of 0.7 | As strict, and narrower |
| The mutants, the `Steward` fixture, the upgrade's cases under the scheduler, and two tests of Logix | As strict |

## Live settings, many tags, slices and trusted disks, by a second reader

A model that wrote none of these changes read each difference from ff768755.

| Change | Verdict of a model tester |
|---|---|
| The tests of 100,000 tags and 2 MB have 250,000 and 16 MB | As strict for level 0.8. **The old limits hold until the commit, and had lost their test.** `ExposedLimits.AreThoseOfTheEarlierReleaseUntilTheCommitOfAnUpgrade` has them |
| `AbsentHost.AnotherMayBeAbsentAtEachRestart` went from three hosts to five | **Narrower with no reason,** so it has both now |
| Three `AbsentHost` tests of a clean start went from one standby to two | **Narrower with no reason,** so they have both now |
| Other tests of three or four hosts with one absent set `trust_disks` | As strict for that setting. New tests demand the wait without it |
| `NoneIsVouchedFor...` no longer puts an old disk back | Gone with its mechanism. An untrusted disk is now refused whatever its age |
| `ItWaitsForHostsThatBootMinutesApart`, `test_runs`, `wait_without_host3` and `test_one_disk` wait for every host again | As strict as in 0.7.0 |
| `FirstStart.ASlowDiskOnlyDelaysIt` waits 1 ms after the wipe | Stricter than the expected failure. No disk is wiped while a datagram is in flight |
| `spec/absent` is rewritten | Stricter in its promise, since no lost write is excused. **Narrower in its searches:** none that must hold has four seats, or a clean end with five |
| `Lead.APrimaryThatIsBackFromASharedStallHasTimeForItsBacklog` has lanes that spin | **Weaker, with a reason.** A lane that sleeps through a shared stall cannot tell it from its primary's own, and may now take over needlessly. No test has that case |
| `DetectorTest.ALaneThatStalledWaitsForABacklogButOnlyThatOfAPartnerAtWork` | As strict, for the rule that replaced the old one |
| Two expected failures search 130 seeds, and both directions of a cut | Each still shows its bug. But nothing holds the gain: the first ten seeds, and the cut from 0 to 1, may fail again unseen |
| Tests that need a new run add `--rebalance` or a model's seed | As strict. They still meet a new run, and `test_settings` has the stopped controller that gets none |
| Tests copy the base file, pull with `--keep`, or deploy with `--overwrite` | As strict. They follow a refusal that is new and has its own test |
| `test_line` expects no refusal for a vital link | Stricter where the link now changes live. **Of the refusals that remain, only a stopped sender had a test of real processes.** `test_added_links` now has a variable that goes with its link |
| `reshaping_test` reads `preferred()[0]`, and `healing_test` another message | As strict |
| Two expected failures left `test_revisions` | Stricter. Both pass, and the new host must get a copy |
| `OneRunListsAllThatIsNotSupported` and `diagnostic_test` have other examples | As strict. The old examples run now, and the assertions are the same |
| `test_forecast` gives the overrunning task a `SLICE` that holds it whole | As strict, and the task in slices has a new test |
| `Machine` replays no scan that ran a slice | As strict for any other scan. The listing gives up on such a scan too, and marks and both builds are still compared |
| `generate_test` demands four free seats for stock devices, in place of the first three of the couplers' plant | Gone with its feature. It no longer says which hosts |
| A test of `Terminals` has a new name, and the simulated stock line waits for all its devices | As strict |

## Slices in a takeover, the audit of resumes and adapters' paths, by a second reader

A model that wrote none of these changes read each difference. It built nothing, so it ran no mutant.

| Change | Verdict of a model tester |
|---|---|
| `expect_only_whole_runs` has the program count runs that were given up, where it looked for a scan between runs | As strict for a run that is given up or ends twice, and it no longer depends on phases. **Narrower for one that never ends:** both tasks count in `Ended`, so the continuous one can make the two ends alone, and the 110 periods are over before an overrun faults. A count for each task would mend that |
| `Auditor::resumed` demands only writes of values of a resume beside a silent host | As strict for values, on however many disks, and for other resumes. **Weaker, with a reason,** for a later call with no values: forces end with a resume, which also runs the newest revision. The excuse covers every such call, even if a disk that answered had it, and the auditor does not ask whether the resume began stopped |
| `judge_pace` begins one longest period after a change to a shorter one | The same for a plant whose periods stay. **Narrower, with a reason,** by that time after each such change. The tolerance is the same |
| `bench/renewal.py` scales `watchdog` and `poll` with the period, and lengthens `own_watchdog` | As strict. A plant of couplers has none of those keys, and one of stock devices could not run. A device's own watchdog is now up to five times as many periods, so a trip there rests on `watchdog` |
| `load_test` refuses a period of 499 us, where it refused 500 us | Stricter, since it is now just below the limit. `direct_devices_test` has a period of 500 us |
| The 14 further adapters of `AdapterPaths` have `hold_inputs` | **Weaker for `APrimaryThatIsCutFromAnyOfThemHandsOver`.** Seven of its seeds cut only one of those. Its trip used to halt the line, which `longest_gap` saw. Now a handover passes after 20 periods, where the watchdog is six. Only the test of adapters that are off needs the key. On real processes with 16 vital adapters, four such cuts each moved the controller within 2.5 periods |
| `AdaptersThatAreOftenLateBringNoStorm` has adapters that are late by turns, and allows four connections to each in place of six | Stricter in its limit, over the same 8 s. Adapters that are always late no longer have a test there |
| `AdapterPaths` has `hold_inputs` only in its two tests of adapters that are off or mute | It undoes the weakening above |
| `line_of_adapters` takes an originator | As strict. The older tests keep the default |

## Presses, PROFINET's addresses and the spare seat, by a second reader

A model that wrote none of these changes read each removed line of `tests/` from 5aba1302 to 2d8d3c5a. It built nothing, so it ran no mutant.

| Change | Verdict of a model tester |
|---|---|
| `SpareSeat.AStallJustAfterTheTieBreakerHasDiedTripsNoDevice` became an expected failure | **Weaker, since its fix was taken back.** The known issues list the bug. It also lost its limit of four periods for a gap, and passes as long as any of its 100 seeds trips, so more trips would go unseen |
| `expect_only_whole_runs` demands two more runs of each task | Stricter. It mends the narrowing above |
| `AChangeWaitsUntilTheTasksHaveSeenAPressEnd` became `TheRestBetweenTwoPressesOutlastsAChangeEvenInAStop` | Wider, since it has a stop, and as strict for the rest between two presses. **Narrower in two ways:** it no longer demands that the change itself waits, and it excuses deadlines in the case with no stop too. It had no upper limit, so it missed a rest that each deploy in a halt doubled. `press_test.cpp` has that now |
| The check by tshark for `Set Req` moved from `OneStation` to `BlankStation` | As strict, with the same search for malformed frames. The other stations on a port begin with their address, so only `BlankStation` has a controller give one out there |
| `panel_test.cpp` builds its list through `ExposedTags`, and two tests read warnings through `lines_of` | As strict. The assertions are the same |
| `AdapterPaths` has `hold_inputs` only in two tests | As strict as before that key came, so the weakening above has ended |
| `test_released.py` takes the answer to a commit from its class | As strict for the earlier releases. What 0.8.0 stored is at its level already |
| The profile of `logix_controller_test.cpp` sets `Manual` by a write, where its tag began with it | As strict. A tag that has never run has a new test |
| `station_test.cpp` expects the bytes of an output in the other order | As strict. That output is now declared as an `INT` |
| `test_profinet.py` looks for a station's alarm among the events and not in a log, and for "is another product" without the station's name | As strict for the alarm. Slightly narrower for the name |
| `gsdml_test.cpp` names a parameter by its menu, and the resume beside a silent host has a second seed | As strict, and stricter |
| `terminal_check.cpp` takes the `poll` of a PROFINET station as it takes an adapter's | The same for adapters and Modbus devices |
| `Reseater` can be steered, `ring_case.py` and `stock_line.py` serve more cases, and CMake's lists have more modules | As strict. The older tests keep the defaults |

After that reading, `TheRestBetweenTwoPressesOutlastsAChangeEvenInAStop` got back both things that it had lost.

A model tester read the change of `CutFromStations` that came with its fix. It is stricter on trips. Its limit of a gap is the same, but that expected failure now needs only one drill of eight.

## 0.9.0

| Change | Why |
|---|---|
| In `OvertakenStart.OfAPanelIsOneWhoseConnectionMissedAStop...`, the connection whose start must be made has been heard a second before | The test demanded a start that may be as old as the run, on a host that was refilled since and so cannot date other clients' stops. That passed only by the bug that a first run ignored such stops. All its refusals are demanded as before |
| `OwnStops` and `opcua/test/write.js` demand the mark that a start names, and no longer a later date | Stricter. A start now always keeps the date of its arrival, which makes the test of `other_stop` part of the next one |
| The simulator's auditor demands every confirmed stop of a resume that runs, beside a silent host too. A storm's operator starts a stopped controller only if its run began from a scan with forces | Both make checks strict again that second readers had found weaker. `Audit.*` shows that they can fail |
| `DirectDevices.NeedThreeHostsOrNoStandby` expects another text for `standbys = 2` on three hosts. The simulator's histories with stock devices name their hosts by `kHosts`, and demand the same on three | They also run on four hosts with two standbys. There one allows a seventh move, since one more copy is tried, and one expects `protected` after a cut and a death |
| `test_a_cycle_is_not_starved_by_a_panel_that_connects_for_each_write` runs the other panel in a thread, with no pause. `Values.ARepeatGivesWayToAllButACycle` became four tests | Both demanded that a repeat overwrites a write which was confirmed after its refusal, which [loses data](bugs/late-repeat-undoes-a-third-write.md). The repeat must still get through, and now the cycle too |
| `two_disks_of_five_start_a_machine_unconfirmed.py` demands a start that is confirmed and runs, and no longer a confirmed write | Stricter for the start. The write now must not be confirmed: with five seats [a resume could lose it](one-missing-server.md#a-silent-host-and-an-old-disk), and docs/api.md says so |
| `test_the_cache_lets_go_of_old_programs` demands a limit of 256 MB after 2,000 programs, and not fewer than six files after six deploys | It asks for less in a small cache. Plants and commands share that folder, so [no process knows that a program is of no use](bugs/cache-keeps-every-program.md) |
| The two tests of a large controller's log in `test_seats_and_disks.py` are ordinary tests. Its program now fills the table, and the removed one must come back with its values | Stricter. A table of zeros would pass by itself |
| `assert_needs_gcc` of `test_shipping.py` waits for the alarm of a deployed host, and no longer for its exit. The test of a renamed plant also demands that there is no such alarm | As strict. Such a host [now serves](bugs/one-program-keeps-a-host-off.md), and the alarm shows that it has not run the bad code |
| `PlantCase.start` deletes the notes `cache/disk-of-*`, unless a test keeps them | A disk that a test puts back must still be one that nothing gives away, or the note would hide a fault in the rules for such disks |
| `NarrowNetwork.ADeathAndTheHostsReturnTripNothing` gives plants with one standby five times the calm packets, and no longer three | It asks for less, as the price of [quick first standbys](bugs/first-standby-waits-for-turns.md). The old demand is now an expected failure, and a new test demands calm at three times, with large states too |
| The upgrade's cases and `tests/sim/level_test.cpp` go from 0.8 to 0.9. `NewDemands`, which needed a ring that only 0.7.0 takes, gave way to `OldField` | A plant now rolls only from 0.8.0 |
| `test_a_change_that_came_by_git_is_no_news` edits a line further from the change, and `Merge.AChangeThatCameByGitMayHaveAnEditBesideIt` is gone | An edit beside such a line is now a conflict, on purpose. See [certain merges](certain-merges.md) |
| `test_the_folder_of_an_earlier_release_goes_by_the_time_of_its_last_deploy` gave way to `test_the_date_of_a_deploy_is_no_base` | Dates no longer count |
| `Block.IsAbortedByAnotherOrWaitsForIt` fills the buffer with a move, and not with a halt | A halt is no longer refused for a full buffer. `Stop.ThatIsBufferedTakesThePlaceOfAnOrderThatWaits` tests that |
| Two tests of `Drive` that skip ten periods or more set a `MaxLag` first | With none, the axis now stops before it sends such a step, which `Feedback.AStallNeverStepsATargetByOverFivePeriods` tests |
| The auditor lets time pass, and the reference lets the program fault, in a scan that is marked as kept | The program did run in it, [up to its fault](logix-faults.md) |
| `test_it_runs_again_after_one_server_has_outlived_the_others` became two tests. By default it must come back stopped, and the old demand holds with `trust_disks` | The old outcome [lost a stop](bugs/restart-misses-the-last-hosts-stop.md) |
| `StaggeredPowerCut.AControllerThatMayRestartDoesSoUnlessItWasStopped` changed in the same way, and has a new name | The same |
| With five hosts or more, `AbsentHost.ARestartKeepsEveryWriteWhicheverItIs` and `AnotherMayBeAbsentAtEachRestart` leave the couplers on. `Unattended.ItWaitsForAHostThatMayHaveRunOnAlone` has the other case | The same |
| `spec/confirms` has no `limit-lone-restarts`, and `lone-stop-restarts` now takes the rule out. In `spec/members`, a starter that is told of later members knows that the run began | A restart has the rules of `lone-stop`. The code stores a start with the members, and `members-start-unknown` still breaks without that |
| Three tests of `backup_test.cpp` expect the comments that state types | A backup has those now. They still compare the whole text |
| `AnEdgeDuringItsRunIsAnOverrunAndGetsTheNextRun` waits for each of its two runs | An owed event no longer counts as a run under way, since a deploy carries it |
| `LeaveTheIdOfAProgramThatHasNone` and `PlanNamesAMeaningThatChangesThoughNoFileDoes` expect an equal id under the rules of 0.7 and 0.8, and not under the newest | Under the rules of 0.9 the id covers the whole layout |
| Tests that need a second line of revisions, in `test_behind`, `test_lost_lines`, `test_late_etcd` and `test_stopped_seats`, hide the hosts' copies and the cache from the deploy | As strict. A deploy that finds a copy now goes on with its line, so only the set-up differs |
| `test_a_host_with_no_room_for_a_revision_waits_for_it` expects a host that starts, and is behind | That wait kept a controller from restarting. It still demands the cause, and a whole plant once there is room |
| `test_a_host_that_dies_of_a_revision_is_not_passed_over_in_silence` kills the host once that has opened the source | As strict. A host now stores a revision after its sources, so that file no longer marks the moment |
| `test_an_old_data_folder_catches_up_after_lost_revisions` is no longer an expected failure | It waits until the host has left its line. Its deploy finds no copy, so the other hosts start with `--accept-loss` |
| `LogTest.CountsAsFormattedOnlyOnceEverySeatHasCaughtUp` no longer says that a log with no seat stays unknown. A new test says the opposite | That [held up new controllers](bugs/unused-host-holds-up-a-new-controller.md) |
| The simulator's auditor lets a program's time go on in a scan that only waits for a standby while outputs are held, and demands that this ends within half a second or three periods | That is the fix for [timers in a short wait](bugs/timers-stand-while-outputs-are-held.md) |
| `tests/sim/press_test.cpp` is written anew, with a real program in place of a stated length. It takes in the cases of presses from both `task_slice_test.cpp` and `tests/st/press_test.cpp` | Presses no longer have a length of their own. Each task now counts its edges. A change no longer waits for the pause after a press, since it carries that |
| `test_presses.py` expects a stop in a halt to be confirmed, and to outlast a deploy | That is the demand of its former expected failure |
| `AStopPressRefusesTheStartsThatWaitedAheadOfItAndNoLaterOne` became `AStopRefusesTheStartsThatWereSentBeforeItAndNoLaterOne`, and `panel_writes_test.cpp` became `value_writes_test.cpp` | No press waits in the primary. A repeat is refused in one case more |
| `GiveATagForEachControllerThatMatches` looks at each tag's `momentary` | The index of such tags is gone |
| `Force.NoneComesBackFromTheDisk` has a new name, and needs a start before the controller is healthy | Stricter. It [must come back stopped](bugs/forces-vanish-at-a-start.md) |
| `test_a_force_outlives_its_host_but_not_a_restart` waits for `stopped` after the restart. `test_a_controller_moves_to_other_hosts_with_its_values_and_forces` releases its force before its shutdown | The same rule: a start that loses a force begins stopped |
| The simulator's operator starts a controller that came back stopped, if the plant has clients. `Levels.TheDisksKeepTheLevelWithoutTheRevision` has none | The same rule: its clients force tags at random |
| `test_it_goes_back_with_etcd_only_once_the_hosts_have` must be refused a plain resume, and forces it | Stricter. It puts all disks back, which [the hosts now see](only-members-count.md) |
| `standbys_death_loses_a_devices_pulses.py` is deleted. `LateEdges.NoPulseIsLostWhenAnyHostButThePrimaryDies` now kills the only standby too | The script passes, but only on a machine that stalls for no 20 ms in 25 s. The simulator demands the same of 30 seeds |
| `RunBarrier.APowerCutFindsWholeRunsOfATaskThatRestsOftenEnough` compiles under the rules of 0.8 | Under those of 0.9 the run's copy would pass it, whenever the state was saved |
| `VendorLibraries.ACopyBetweenTimesAndOtherBytesIsRefusedOrNamed` also takes a time's address where it expects the warning | Without that, the copy is now converted, which `EveryCopyOfATime…` demands |
| `program_runs_on_beside_a_deaf_adapter.py` makes the adapter's status say "run" for good, and must pass | That is the harder case, and its limit is the same. A copy with a short `watchdog` is the expected failure |

`tests/open/cases/odd_values_in_connectors.py` expected a reference to give the value that it leads to. It now expects `bad_tag` and a refused read, and adds a reference in an instance and a write of a list. It no longer prints what MQTT had, which it never judged.

`Change.ThatMovesAnAxisGivesItsOldDriveAQuickStop` expected a question about a drive that would coast. That drive is now stopped first, so it checks what the change waits for. The case with real processes no longer gives `--accept-loss`.

`ACopyBetweenTimesAndOtherBytesIsRefusedOrNamed` and the expected failure `memcpy_of_a_time_gives_nanoseconds.py` had copies that now give TwinCAT's bytes. Those are in `ACopyThatFitsOnlyTheToolsBytesOfTimesGetsThose`, and both have copies that still do not.

The Modbus devices of the process tests now state an `own_watchdog`, since a deploy needs one. No limit or verdict has changed.

`test_open_page.py` became `test_claims.py`, with no expected failure. Its test of a shutdown passes by a new text, and not because the page knows of the shutdown. `test_values_are_not_live_while_all_hosts_are_frozen` demands `delayed` and then `old`. Two tests of `test_truth.py` follow new texts.

`test_a_force_says_so_if_no_other_host_has_its_event` also drops the new message, since the event now arrives without TCP. Its verdict is the same.

## 0.9.0, by second readers

### Half runs, pulses and deaf adapters

| Change | Verdict |
|---|---|
| `standbys_death_loses_a_devices_pulses.py` gave way to `LateEdges.NoPulseIsLostWhenAnyHostButThePrimaryDies` | As strict in its demand, but weaker in its reach: the simulator has its own Modbus driver. `ModbusDriver.AfterItsLeaseItOnlyReadsAndOnlyForAsLongAsItMay` covers the real one, and no test now covers both together |
| `RunBarrier.APowerCutFindsWholeRunsOfATaskThatRestsOftenEnough` has the rules of 0.8 | As strict. It still shows when a state is saved, and `…OfASlowerTask` demands whole runs under the rules of 0.9 |
| `ACopyBetweenTimesAndOtherBytesIsRefusedOrNamed` takes an address | As strict. Its former program must now get the converted bytes, which asks for more than a warning |
| `program_runs_on_beside_a_deaf_adapter.py` has a status that always says "run" | Stricter, with the same 75 scans. It now runs on one CPU, since a stall of the mock's CPU alone added to the count |
### Turns for a first standby

| Change | Verdict |
|---|---|
| `NarrowNetwork.ADeathAndTheHostsReturnTripNothing` gave one standby five times the calm packets | It was weaker, and hid a step back from what the plant must bear. It has its three times again, and passes with [longer turns](bugs/first-standby-waits-for-turns.md). The expected failure is now that of large states, which the old test never had |
| `WideNetwork.AFirstStandbyComesWithinAFewPeriods` became `AFirstStandbyComesInUnderTwoSeconds` | Weaker, as the price of that: it allows 1.6 s for 0.7 s, and takes 1.4 s. The bug that it guards against took ten seconds |

### The page, the history, the auditor and regroups

| Change | Verdict |
|---|---|
| `test_open_page.py` became `test_claims.py` | As strict. Each expected failure is now a demand. That of a shutdown checks only the new text |
| `test_values_are_not_live_while_all_hosts_are_frozen`, and two texts in `test_truth.py` | Stricter, and as strict |
| `test_a_force_says_so_if_no_other_host_has_its_event` also drops memos | As strict. Its sibling keeps the old cut, and now demands two logs |
| The auditor demands confirmed stops, and a storm's operator starts only a run that lost forces | Stricter. In a storm only the reshaper sends stops, so the first demand is seldom put to work there |
| A late regroup counts as provoked | It was weaker: a stall that a standby had outlived excused a regroup at any later time in that epoch. Now only a standby that has not come back does. `ThreeCopies.AStallThatTheStandbyHasOutlivedProvokesNoLaterRegroup` shows it |

### Two standbys and pings for stock devices

| Change | Verdict |
|---|---|
| `DirectDevices.NeedThreeHostsOrNoStandby`, and the histories that name their hosts by `kHosts` | As strict. On three hosts each has its old limits. The seventh move and `protected` apply only to the new runs on four |
| `Line` lets two hosts write within a tenth of a period if the writes have sequence numbers | As strict for the devices that the simulator had, which have none. No output of the others may go back either |
| `off_device_makes_each_drain_degraded.py` and `SpareSeat` state one standby | As strict. That is what they had, and the second is no longer an expected failure |
| `CutFromAdapters` is no longer an expected failure, and has one drill for three | As strict for each drill, and it also bounds the connections. The repeats only served to show the bug |
| The Modbus devices of the process tests state an `own_watchdog` | As strict |

### Stops, disks and waits for a standby

| Change | Verdict |
|---|---|
| `test_it_runs_again_after_one_server_has_outlived_the_others` and `StaggeredPowerCut` | As strict. Both outcomes are demanded exactly, and the old one with `trust_disks`. The default is less available, as the changelog says |
| Two tests of `AbsentHost` leave the couplers on | As strict for writes. A restart of five hosts beside a silent one after a cut of the I/O is no longer promised, and a new test demands the wait |
| `spec/confirms` | Stricter. An assumption and a limit are gone |
| `spec/members` lets a starter know of the run from the members that it was told of | Weaker, since that also held in the configurations from before. Those have the old demand again, and pass. Only sets of one and two with a disk that goes back have the new one |
| `LogTest.CountsAsFormattedOnlyOnceEverySeatHasCaughtUp` | As strict for a log with seats. A controller whose only host comes back with an empty disk was tried, and is still lost |
| The tests of forces, and `test_it_goes_back_with_etcd_only_once_the_hosts_have` | Stricter |
| The simulator's operator starts a controller that came back stopped | Weaker in plants with clients. It starts each such controller once, whether or not that had a force, so a storm would miss a needless stop there. Plants with no clients still show one |
| The auditor lets time go on in a wait for a standby | As strict as the new rule allows. It takes the scan's word that outputs are held, but bounds that by half a second or three periods in each epoch |
### Stock devices

| Change | Verdict |
|---|---|
| `OneThatIsAddedAgainGetsNothingWhileItsRemovedSelfIsTried` has 300 refusals for 100, and its rig asks whichever host is the primary | As strict. The test is new in this release, and no assertion was dropped |
| `takeover_ends_a_stations_alarms.py` kills the primary once the station has sent its alarm, and no longer once it has had a receipt | As strict. Only the wait differs from the tester's script, and it still gives up unless the answer was lost. The former build still fails it |
| `OneStation` no longer looks for an `ACK-RTA` frame of the controller's | As strict. No such frame is sent now, and the test still needs the alarm's answer |
| `MuteHost`, `LongSetup` and `PausingAdapter` are ordinary tests | Stricter. Each assertion is there, the second adds all of `setup`, and the third can no longer be skipped. The first makes four cuts, which all must hold |
| `Pings` counts the pings that the two other hosts send, and no longer all that the adapters get | As strict. The count is smaller than before, so a share of connections is harder to meet. It no longer counts the first primary's tests |
| `lossy_cable_at_the_devices_moves_the_controller.py` leaves out takeovers, and a move back for each | Weaker: it ended at three moves, so one takeover made it pass. It counts every move again. Its third move was [a fault of the product](bugs/lossy-devices-move-the-controller.md) |
| `off_device_makes_each_drain_degraded.py` leaves out a `degraded` that ends with the next scan | Weaker. It counts every `degraded` again |
| Six scripts of stock devices are tried again if they fail beside a stall of the machine, which a separate process measures | Their limits and loads are the same. One that fails with no stall, or in each try, fails. A fault that shows only in some runs can pass on a machine that stalls |
| The testers' scripts of stock devices and takeovers state an `own_watchdog`, and two put it into an inline table | As strict. Compared line by line with the originals, only their set-up differs |
| Both adapters of `Overheard` have `multicast` | As strict for multicast. That line no longer mixes the two kinds, which `RollCall` now does |
| The simulated station stores a wide mask, where it had a mask of all ones | As strict. `NarrowMask` covers the other case |
| `spec/periods` waits for the end of the leases that a copy has followed | As strict: its assertions are unchanged |

### Motion and Logix

| Change | Verdict |
|---|---|
| `Block.IsAbortedByAnotherOrWaitsForIt` fills the buffer with a move | As strict. It still demands the error for a full buffer |
| Two tests of `Drive` set a `MaxLag` first | As strict for such a drive. One with none now stops, which has its own test and a line in the changelog |
| The auditor and the reference, in a scan that is marked as kept | The reference was weaker, since it also let such a scan run through. It now demands the fault, as a replay does |
| The random test of orders allows two slaves twice and four times the step that it first did | Weaker than its first version, which no release had. The bound follows from the firmest ramp and the two ratios, so it stays |
| `ACopyMayNotLeaveAStatedMember` became `ACopyFindsStatedMembersAsTheirAddressesLie` | As strict. The copy that is no longer refused has its value checked, and a gap is still refused |
| A tester's script gives `--accept-loss` to a deploy that takes a drive from its axis | As strict. Only its set-up differs |

### Narrow, lossy and slow networks

| Change | Verdict |
|---|---|
| The simulator's network can limit a cable's packets | As strict. A cable with no limit delays and drops as before |
| `LostFramesTripNothingWhileOtherLinesLoseAnswers` also runs all lines in one round, and loses two frames with no lead-in | Stricter than its first version, which no release had. Three lost frames still get a lead-in of ten periods |

### Levels, revisions and pulls

| Change | Verdict |
|---|---|
| The upgrade's cases, `level_test.cpp` and the log's format go up by one | As strict |
| `NewDemands` gave way to `OldField` | As strict for 0.8 to 0.9, which has no new key. Weaker for the warning about a field of 0.7.0, whose code stays and now has no test |
| A change that came by git is edited further off, and `AChangeThatCameByGitMayHaveAnEditBesideIt` is gone | Weaker on purpose: that case is now refused, and the changelog says so |
| The random test of merges no longer demands that a merge has the other side's changes | Weaker, and it was not listed. It hid that [a pull refused its own merge](bugs/pull-refuses-its-own-merge.md), which now has a test |
| `test_the_date_of_a_deploy_is_no_base` | As strict for the refusal. The case that a date let through is gone on purpose |
| Tests that need a second line hide the copies from the deploy | As strict. Every assertion stays |
| `test_an_old_data_folder_catches_up_after_lost_revisions` starts two hosts with `--accept-loss` | Weaker than the expected failure, which needed no consent. `test_it_needs_no_consent_if_the_deploy_has_found_a_copy` now has the old steps |
| A host with no room starts and is behind, and the dying host is killed at its source | As strict |
| Testers' scripts take exit status 3 of a deploy at a desk, give `--overwrite` where 0.7.0 left no base, and expect level 0.9 | As strict. Only their set-up differs |
| `old_healing_returns_with_a_revision_number.py` no longer needs the move to end with revision 4 | It can no longer reach its trigger, a number that repeats, so it proves little. Only a deploy with no copy repeats numbers |
### Values and sliced tasks

| Change | Verdict |
|---|---|
| The three tests of `backup_test.cpp`, and `AnEdgeDuringItsRunIsAnOverrunAndGetsTheNextRun` | As strict. The first still compare the whole text, and the last now checks each run |
| `LeaveTheIdOfAProgramThatHasNone` and `PlanNamesAMeaningThatChangesThoughNoFileDoes` | As strict for the rules of 0.7 and 0.8, which they are about. No id can be equal under those of 0.9 |
### Buttons and writes

| Change | Verdict |
|---|---|
| `tests/sim/press_test.cpp` is written anew | Stricter, since each task counts its edges, under both rules. One case had no successor: a change that waits for a press holds up no sliced run meanwhile. It is back as `AChangeThatWaitsForOneHoldsUpNoRunMeanwhile` |
| `test_presses.py` expects a stop in a halt to be confirmed | Stricter. It adds a restart. The repeat of a stop that was not confirmed is now in `PressBeforeTheCommit` |
| `AStopRefusesTheStartsThatWereSentBeforeItAndNoLaterOne`, and `value_writes_test.cpp` | As strict. Each former case is there, and other protocols' writes are added |
| `GiveATagForEachControllerThatMatches` | As strict |

### Panels' turns, notes of disks, and old lines

| Change | Verdict |
|---|---|
| `test_a_cycle_is_not_starved_by_a_panel_that_connects_for_each_write`, and the four heirs of `ARepeatGivesWayToAllButACycle` | Stricter for lost writes, and as strict for the repeat. The cycle need only go on at some time, which hid that [a turn held up its client](bugs/turn-holds-up-later-commands.md). Two tests now limit that |
| `spec/panels/setpoints.pml` | `keeps_later_write` is stricter. `makes_repeat` is weaker: a turn may end at any time, and the repeat is then owed nothing. Only unit and process tests show that a turn gets long enough |
| `PlantCase.start` deletes the notes in the cache | As strict for the tests that put a disk back, which go on testing the rules that need no note. But it left one clean restart as the only start with a note in these tests. `test_no_power_cut_or_restart_passes_for_that` adds a power cut. Other tests of starts and drills were run once with the notes kept, and only one failed, which puts a disk back |
| `WrongCalendarTest` left the open bugs, and shares the body of `OldLineTest` | Stricter. It waits for another alarm, and adds that the old line starts nothing |
| `OldFoldersTest` and `SnapshotTest` share a body | As strict. The first gains the alarm |
| Three scripts and one `known_bug` are no longer expected to fail | Stricter, since the scripts now run as ordinary tests. The forced button's assertion is the same |
| `test_large_plant.py` renames the cache where it deleted it | As strict |

### Messages, references, axes and devices' own watchdogs

| Change | Verdict |
|---|---|
| `write_message_sends_zero_before_it_has_run.py` and `new_variable_gets_a_dropped_ones_value.py` | Stricter. Each former case is there, with more kinds of link, and a second restart |
| `odd_values_in_connectors.py` | Stricter for the list and the zero. For a reference it asks for less than the expected failure did: a refusal, and not the value. It still fails on any address |
| The simulator's check of links takes any value while a message is unsent | As strict for every other link. Only the process test judges that time |
| `ThatMovesAnAxisGivesItsOldDriveAQuickStop`, and the rewired axis's deploy with no `--accept-loss` | Stricter. The warning that they expected has given way to a stop, which they check |
| The copies of times, and the one-shot with a subscript | As strict. Each former case is now an ordinary test |
| `ToAShortReadMayStillComeAndThenItsRepeatsIsNoStray` no longer awaits a further request | As strict. Both answers have arrived before the driver reads either |
| The process tests and the testers' scripts state an `own_watchdog` | As strict. Only their set-up differs. `RollingUpgrade` therefore meets no refusal after its commit. A model tester rolled a plant of 0.8.0 without the key, was refused, and added it with no trip |

### The log, the cache and full disks

| Change | Verdict |
|---|---|
| `two_disks_of_five_start_a_machine_unconfirmed.py` | Stricter for the start, which must now be confirmed and run. The confirmed write that it asked for went against docs/api.md, and it now demands the opposite. Its control still demands that write |
| `test_the_cache_lets_go_of_old_programs` | Weaker: nothing is deleted below 256 MB, so it demands a bound and not a small cache. The bound is real, and `Files.TheCacheLetsGoOfTheOldestProgramsThatNobodyHasLoaded` checks what must stay |
| `assert_needs_gcc` | As strict. The same words must appear, and only where they appear differs |
| The two tests of a large controller's log | Stricter |
| `deploy_holds_up_a_panels_reads.py` | Stricter. As before, a quick refusal passes |
| The new unit tests, against nine faults that were planted by hand | They missed four, and now catch those too: a file that is deleted before the log has its image again, an image that leaves the log though its file failed, one that leaves before the commit, and shipped code that is built again and not loaded from memory |
### Links through changes, full packets and capacity

| Change | Verdict |
|---|---|
| `ASlowControllerThatNeedsMoreThanItsFifthOfTheLinkDoesNotFit` | Stricter. It also checks the reason, and that a faster link fits |
| `AreValidWithinThreePeriodsOfTheNetworksReturn` | As strict. It has the same history and bound, and is now an ordinary test |
| `one_network_that_drops_full_packets_blinds_commands.py` | Stricter. It also demands the alarm |
| Thirteen rows left `tests/open/bugs.py` | As strict. Their scripts stay, and must now pass |
| `StayValidOnAHostThatHasMissedTheirSendersMove` restarts the outdated host, and excuses deadlines | It was weaker, since the excuse also covered the takeover. It now ends before that |
| `crossed` [begins no fault of a network after the storm's end](bugs/simulated-switch-dies-after-the-storm.md), if segments have one port | As strict, by a further reader. Only the end of a storm mends the network, and it would have ended this fault had it begun a moment earlier. No check and no random draw has changed |

### Kept stops

| Change | Verdict |
|---|---|
| The tests of kept stops, rollbacks after healing, failed syncs, wide strings and the upgrade | As strict. They only add cases |
| `test_a_stop_outlasts_a_new_name_while_the_hosts_are_off` | As strict. The start is now refused, and the stop must still be taken once the button has its old name again |
### The order of starts and stops

| Change | Verdict |
|---|---|
| `OwnStops.*` demand a mark, and no longer a date | As strict. Each case has its counterpart |
| `opcua/test/write.js` lost its test of `other_stop` | As strict. That field is gone, and the next test demands the date of arrival in both of its cases |

### Polling panels, first standbys and renamed buttons

| Change | Verdict |
|---|---|
| In `OvertakenStart.OfAPanelIsOneWhoseConnectionMissedAStop...`, the connection whose start must be made polls | Weaker: it no longer demands a silent connection's start after a change of primary. But a refilled host cannot date earlier stops, so that refusal is right, and [the manual](../docs/scada.md#the-modbus-server) tells of it. On real hosts an idle panel was refused 1 s and 11 s after a return, and its repeat on a new connection was made. The connection that must be refused now polls too, so that only the missed stop can refuse it |
| `WideNetwork.AFirstStandbyComesInUnderTwoSeconds` | Weaker, by a further reader too: 1.6 s for 0.7 s, with the same plant and measure. It follows a real step back from 0.8.0's 0.3 s, [whose cost is recorded](bugs/first-standby-waits-for-turns.md). The old limit cannot come back without trips on a narrow network |
| `test_a_stop_outlasts_a_new_name_while_the_hosts_are_off` | As strict, by a second reader. It was an expected failure. It now demands the alarm, a refused start, and that the stop is taken with no further press of Start. A second test covers consent |

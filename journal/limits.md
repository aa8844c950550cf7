# The stated limits, one by one

A model listed each place where the manual of 0.4.0 promised less than the project's brief, admitted a loss (X1 to X48), or contradicted itself (Y1 to Y16).
Another model, which wrote none of the mends, went through that list against 0.5.0. It read the manual, the bugs' files and some of the code. It ran only the tests that it added or changed.

| Verdict | Means |
|---|---|
| Fixed | The test holds it |
| Open | A bug. Its file names the test that is expected to fail, and the README lists it |
| Limit | No fix is possible, or no promise is broken |

The design promises right values through **one** host's failure, and safe outputs beyond it. It has a controller with no standby run on, flagged. Several limits follow from those two.

Two open bugs have no test of their own, since none is known that fails reliably: [a start that is short of CPU](bugs/n9-start-collapses-on-few-cpus.md), and [three failures that were seen once](bugs/kb25-seen-once.md).

## Losses

| | In 0.4.0 | Now |
|---|---|---|
| X1 | A write on one disk is lost with it, and nobody is told | **Fixed** for three hosts or more: `TwoDisks.*`. **Limit** on two: it takes a host and the other's disk, and the answer and the resume both say so. **Open** while [one of two is being replaced](bugs/removed-host-leaves-one-disk.md) |
| X2 | Degraded scans die with their host | **Limit:** the design asks for them, flagged, and `on_standby_loss = "stop"` forbids them. **Open** where one fault degrades a controller with two standbys: [large records](bugs/kb29-large-records.md) |
| X3 | The loss of all copies loses the scans since the last save | **Limit:** beyond one failure. Outputs go safe, and the resume names the loss. A sync does not fit in every scan |
| X4 | `--force` gives up what silent hosts have | **Limit:** that is its purpose, and a plain resume refuses. A host that returns [sets its state aside](../docs/storage.md#states-that-are-set-aside) |
| X5 | A confirmed write may not be retained, seen or sent out | **Limit:** it promises a place in one scan. The program decides what is retained, and a halt must keep outputs safe |
| X6 | A late repeat counts twice | **Fixed** with an anchor: `Retry.WithAnAnchorIsNotMadeOnceItsIdMayHaveBeenForgotten`. **Open** for [the oldest bare ids](bugs/kb5-late-retry-counts-twice.md) |
| X7 | Consent covers too much, and dropped values stay dropped | **Fixed:** `test_consent_covers_no_loss_that_was_not_shown`. **Limit** for the rest: each loss needs consent, and a host's `--accept-loss` is that |
| X8 | A forced value is retained, and its force is not | **Limit:** it is the value of a released scan. A force that came back unasked would override an interlock |
| X9 | A backup has 256 KB, no keys, and several moments | **Limit:** four times the design's 64 KB, and more is refused. A token that reads must not get keys, and controllers share no moment |
| X10 | An edit moves seats away from the values | **Fixed:** `test_seats_that_leave_the_values_behind_need_consent`, `test_no_number_of_deploys_to_a_new_etcd_leaves_values_behind_unasked`. **Limit** if every copy of the revisions is deleted too: nothing then records the seats |
| X11 | MQTT loses changes in an outage, and commands at a change of node | **Limit:** neither was confirmed. Sparkplug has no reply, and a birth gives the present values |
| X12 | The audit log and the history can have holes | **Limit:** a stop must not wait for a disk, nor a scan for the history. A log that fails is an alarm, and no log is endless |

## Wrong, old or doubled outputs and answers

| | In 0.4.0 | Now |
|---|---|---|
| X13 | An old run outlives a forced resume | **Fixed** for writes and for empty or copied logs: `ForgetfulDisk.ItDoesNotVouchForASupersededRun`. **Open** in [three cases](bugs/kb2-old-run-after-forced-resume.md) |
| X14 | Two owners beside 0.3.0 | **Fixed:** `OldRelease.NoCopyFollowsAPrimaryWithAnOddLife` |
| X15 | Rising cycles need a state and true calendars | **Fixed** with no state: `ForgetfulDisk.CyclesRiseThroughResumesThatFindNoState`. **Fixed** for [calendars that go back](bugs/cycles-repeat-after-a-clock-is-set-back.md) too. **Limit** for two couplers on different epochs: frames arrive one by one, and the promise is for each coupler |
| X16 | A Modbus device can hold, delay, skip or tear outputs | **Limit:** nothing reaches a device whose cable is cut. Modbus has no expiry, and function 6 carries one register. What the field could do is **fixed:** `ModbusDriver.SendsNoMoreOutputsOnceItIsToWriteSafeValues` |
| X17 | An empty folder unlocks `stay_safe` | **Fixed:** `test_a_lock_follows_its_machine` |
| X18 | Machines restart by themselves, and a watchdog may be long | **Limit:** the design wants lines to keep running, and `stay_safe` is for those that must not. The default watchdog is its two periods |
| X19 | A program runs on a new coupler's zeros or a changing link | **Fixed:** `Rewiring.WaitsForAnAddedCouplerThatTheProgramCannotDoWithout`, `test_a_new_vital_link_whose_sender_is_never_heard_halts_its_receiver` |
| X20 | A failed deploy mixes programs and finishes itself. A rollback undoes itself | **Fixed:** `test_a_repeated_rollback_stays_rolled_back`. **Limit** for the rest: the promise is for each controller, and a recorded revision is the order. A rollback withdraws it |
| X21 | A deploy succeeds beside the old program, or before a fault | **Fixed** wherever there is a sign: `test_unheard_hosts`. **Open** [with none](bugs/kb9-deploy-succeeds-with-old-program-alive.md). **Limit** for a later fault: no wait is long enough, and it is an alarm |
| X22 | Quality is `good` too long, or too widely | **Limit:** silence takes time to tell, and each value has its time. A computed or forced value is what the program runs with |
| X23 | A panel's write is torn, unseen or late | **Fixed** for each controller: `test_a_block_enters_one_scan_or_none_and_numbers_are_rounded`. A panel does see its write: the sample that needs no wait is the latest scan's. **Open** for [a write that is held up on an open connection](bugs/n91-abandoned-panel-write.md) |
| X24 | Values go back at a resume, and UTC can | **Limit:** the first is X3. The time of day must follow a clock that is corrected, and timers do not use it |
| X25 | Packing and word order are guessed, and three forms differ from vendors' | **Fixed:** `Pragmas.PackAStructure`, `Modbus.AHostRefusesToGuessAWordOrder`. **Limit** for the rest: open addresses and `FB_exit` get a warning. `TIME` has 64 bits, as the manual says, so code that needs it to wrap must change |
| X26 | Gap metrics do not see the way to a coupler | **Limit:** they say what they measure. A coupler reports its own trip, which has an alert |

## Controllers that stop

| | In 0.4.0 | Now |
|---|---|---|
| X27 | A field has no standby | **Limit:** it is the design's coupler, and no host. A device can have only one master |
| X28 | One death after couplers went off, a cut or a first start | **Fixed** in part: `SharedSegment.ADeathJustAfterMostCouplersWentOffLosesNothing`, `FirstScan.*`. **Open:** [segments](bugs/kb18-couplers-off-then-death.md), [a cut](bugs/kb17-staggered-cut.md), [a start](bugs/kb19-resume-with-no-copy-destroyed.md) |
| X29 | A controller with no couplers needs a third party | **Fixed** [for four racks](bugs/witness-shares-a-rack.md): `WitnessRack.*`. **Open** [on two hosts](bugs/kb22-two-hosts.md). **Limit** in two racks, by the same argument: one of them has the deciding vote |
| X30 | A silent input halts its controller, and others by links | **Limit:** the alternative is to run on old inputs unawares. Three keys choose otherwise |
| X31 | A stall and a death | **Fixed** up to two periods: `LastHost.IsRescuedAfterAnyStallOfTwoPeriodsThoughASpareIsAtHand`. **Open** [beyond](bugs/kb20-stall-then-death.md) |
| X32 | A resume needs every host, or most | **Limit:** any may have the last write. **Open** [on two hosts](bugs/kb22-two-hosts.md), where the manual now gives a way round |
| X33 | A resume is needed with no copy destroyed | **Fixed** in part: `LastHost.TakesBackARestartedFieldThoughNoClientHasAsked`. **Open** for [the rest](bugs/kb19-resume-with-no-copy-destroyed.md) |
| X34 | A drain is firm. Another SLEEF or period needs a stop | **Limit:** a drained host may be half patched, copies must compute the same bits, and no promise covers a new period |
| X35 | A restart beside a dead host stops named tokens | [**Open**](bugs/kb23-restart-beside-dead-host-stops-tokens.md) |

## Deadlines

| | In 0.4.0 | Now |
|---|---|---|
| X36 | The bound is missed at the full load | **Open:** [at 2 ms](bugs/kb26-bound-at-2-ms.md), and at 10 ms too |
| X37 | Trips with no fault, in a deploy and in a brownout | **Open:** [slow spells](bugs/kb27-slow-spell.md), and X36 |
| X38 | Thirty machines held only stretched periods | **Open:** [a jittery network](bugs/kb30-jittery-network.md). Not measured again |
| X39 | One coupler to a datagram trips. 300 hosts do not start | **Limit** for the first: `vplc check` says that the load with `--segment 1` does not fit its cores, and the simulated field took half of the machine. So the design's load is shown only with shared segments. **Open** for [the start](bugs/n9-start-collapses-on-few-cpus.md). Changes of description are still untimed at 2 ms |
| X40 | Large records or many couplers cost a deadline | **Fixed** in part: `ManySegments.APrimaryThatWasDeafKeepsItsDeadlineWithNoLead`. **Open:** [couplers](bugs/kb28-many-couplers.md), [records](bugs/kb29-large-records.md) |

## Access

| | In 0.4.0 | Now |
|---|---|---|
| X41 | Panels and MQTT write with no token, under a token's name | The name is **fixed:** `test_panel_writes.py`. **Limit** for the rest: Modbus has no login, the broker has its own, and only listed tags are writable |
| X42 | A folder's writer chooses the programs | **Fixed:** `test_signed_folder`. **Open** for [a signature that was put by](bugs/kb34-revisions-folder-is-unsigned.md), where its revocation is not known. **Limit:** what a deployer has deployed must go on running |
| X43 | Whoever reaches etcd can read, block and withdraw | **Limit:** client certificates keep them out. A field that goes back drives no wrong device: `test_a_field_on_another_map_drives_nothing_and_raises_an_alarm` |
| X44 | `trust` or an old disk revives a token | **Fixed** wherever a record is left: `test_token_trust`, `test_token_lists.py`. **Open** [with none](bugs/kb35-trust-revives-a-token.md) |
| X45 | Ports can be crowded, and little is secret | **Fixed:** `ListenerTest.AMachineThatFloodsThePortCrowdsOutOnlyItself`. **Open** for [the time that a flood takes](bugs/kb37-flood-and-large-writes.md). **Limit** for the rest: no secrecy is promised, and the certificate is pinned |
| X46 | The old key outlives a rekey | **Fixed:** `test_it_does_not_end_while_a_field_takes_the_old_key`. **Limit:** `--hosts-only` is asked to keep the couplers' keys |

## Evidence

| | In 0.4.0 | Now |
|---|---|---|
| X47 | The checker shares the compiler. The model is apart from the code. No real I/O | **Limit** of the evidence, and still so. The audit recomputes its own programs without the compiler |
| X48 | The audit leaves features out, and the suite ignores findings | **Fixed** for a resume after one fault: `tests/audit/test_audit.py`. **Limit** for the rest: those features have tests of their own, and the suite holds deadlines only in the simulator |

## Contradictions

| | In 0.4.0 | Now |
|---|---|---|
| Y1 | "Never a wrong value", against X1, X13, X14 and X16 | The sentence stays, and what falls short of it is called a bug. See those rows |
| Y2 | `lost` stays safe, or goes on by itself | **Fixed** for a copy that waits: `StuckClaim.*`. **Fixed** for [a host that is down](bugs/kb10-lost-goes-on-by-itself.md): `test_late_host.py` |
| Y3 | A rack stops nothing, but for controllers with no couplers | X29. Both pages now name the witness |
| Y4 | No value goes back, but for a resume | X24. All four pages now say so |
| Y5 | No client sees an older value, but panels sample | **Limit:** the audit's panels connect anew for each read, which the manual promises. It now says that |
| Y6 | A resume keeps confirmed writes, but undoes the faulting scan | No conflict for retained variables: the scan's writes are applied again after it is undone. `RunningPlant.ResumingAFaultedControllerKeepsOnlyRetainedValues` now writes during the fault too. Others are X5 |
| Y7 | Two standbys end all harm from a stall and a death | The changelog of 0.4.0 said too much. **Open:** [two faults](bugs/kb39-overlap-and-links-excuses.md), and X31 and X40 |
| Y8 | A revocation holds, yet may be missing | It holds unless an operator runs `trust`, which is where that warning stands. X44 |
| Y9 | The status took 1.63 s | The wait for etcd is **fixed:** `test_calls.py`. **Limit** for the rest: no timeout gives a busy client its CPU. That run was not repeated |
| Y10 | The disk is at most a second behind, unless it is slow | **Limit:** a disk that takes no writes cannot be current. It has an alarm, and the README now says so |
| Y11 | Every release makes the same C | **Fixed:** it is promised of a stored revision, which keeps its rules: `ReleasedProgram.*` |
| Y12 | Messages changed with no new version | The rule was stricter than the practice. It now allows additions that the release before passes over. `scripts/test-upgrade` runs the two together |
| Y13 | A field begins unlocked, and a device must not | **Fixed:** X17 |
| Y14 | Two limits for streams, and two fates for a slow client | No conflict: 16 subscriptions are among the listener's 512 streams, and they skip values before its limit is reached: `test_a_client_that_does_not_read_is_kept_and_then_gets_the_newest` |
| Y15 | The README blamed the machine for all misses | It no longer does. X36 |
| Y16 | Not every call needs a token, nor was every holder true | The promise now names the exceptions. X41 |

## Promises that read narrower than in 0.4.0

| Change | Verdict |
|---|---|
| `latch` keeps no edge of a halt, or of a silence past `watchdog` and a second | **Necessary for a long halt.** A kept edge is an old level, and [one started a motor behind an open door](bugs/latch-replays-edges-after-halt.md). The second is a choice, and covers every takeover. **Open** for [a short halt](bugs/latch-drops-edges-of-a-short-halt.md) |
| A link with no `valid`, `substitute` or `hold_inputs` changes only with its receiver stopped | **Necessary for a new type, and for two controllers that gain links to each other:** one end must run on an old value, or halt. **Open** for [one added or removed link](bugs/vital-link-needs-a-stop.md) |
| A wait of under 2 s does not lock a halted `stay_safe` coupler | **Not narrower.** The wire format of 0.4.0 locked only a coupler that was driving, and so did its program. Only its table of keys said more |
| `stay_safe` needs a reset at commissioning, and after a clean restart of a running plant | **Necessary at commissioning,** since an empty folder looks like one that has lost its locks, **and for a field that comes late,** whose return [started a machine](bugs/permit-outlives-a-start.md). **Open** for [one that is there as the run begins](bugs/stay-safe-after-a-clean-restart.md) |
| On three hosts or more, a write is refused while there is no standby | **Necessary:** [one disk lost confirmed writes](bugs/n6-last-host-confirms-alone.md) |
| A first run waits for all hosts. A start, a write and a rebooted coupler need half of the disks whole | **Necessary:** an empty disk [looks like one that saw no run](bugs/kb4-first-run-beside-a-silent-state.md) |
| A run waits for `hold_inputs` couplers, and a deploy for a new coupler that it needs | **Necessary:** there are no inputs to hold, and [zeros passed for them](bugs/n80-old-inputs-after-a-gap.md) |
| A death in a long scan can miss the deadline | **Necessary for the end of such a scan,** and **open** as [a bug](bugs/death-in-a-longer-scan.md). Otherwise no long scan lands |
| Cycles rise past rebooted couplers only if a disk knows of the last start | **Necessary only if the calendars have gone back too.** Otherwise it is [**open**](bugs/cycles-fall-after-forgotten-resumes.md), and the cost of [the leap at a resume](bugs/cycles-repeat-after-a-clock-is-set-back.md) |
| Some changes in the number of hosts need a controller stopped | [**Open.**](bugs/number-of-hosts-needs-a-stop.md) 0.4.0 took them, and [one death then stopped the controller](bugs/n72-seat-count-after-growing-or-shrinking.md) |
| No rolling upgrade from 0.3.0, nor for a few programs | **Necessary:** [0.3.0 allows two owners](bugs/kb3-two-owners-beside-0-3-0.md), and those programs crashed hosts or lost values |
| A replaced edge node's write may still arrive, and a panel's late write is refused only by the same primary | A write on its way cannot be called back, so the new node [waits for it](bugs/replaced-node-write-undoes-later-command.md). The panel's case is **open**, as X23 |
| A host exits with 1 if its disk refuses the end of a run | **Necessary:** 0 [was untrue](bugs/clean-stop-beside-full-disk.md) |
| `backup --all` can leave a draft in a folder that exists | **Necessary** for [a mount point](bugs/backup-all-refuses-an-empty-folder.md). The values still appear last |

## "What is not covered", by a second reader

A model compared each item of that section with its bug's file.

| Item | Verdict |
|---|---|
| Every disk with a write is lost, or all go back | It stays, with [a checked proof](bugs/two-disks-go-back.md). Two disks of three that go back are a known issue |
| A wrong format, or a wrong "off" | They stay. The hosts see just what they would see if the word were true |
| A Modbus request with no answer | It stays. A request carries no time, so a late one looks like a new one |
| Dead units at a gateway, and a field's first `safe` | Narrowed to what their proofs cover. The rest are known issues |
| A revoked token, pasted text, a backup of 0.4.0, a cut on two hosts or in a shutdown, and a flood | Removed. Each is an open bug, and among the known issues |

# Two forced resumes miss each other

- **Ids.** U41, A13
- **State.** Open only for [what no rule can do](#what-no-rule-can-do), which is [stated in the manual](../../docs/faults.md#what-vplc-assumes).
- **Test.** `KnownBugRivalRuns.TheLaterRunsOnThoughTheEarlierReachesTheCouplersFirst`.
- **Found by** argument, and then shown in the simulator.
- **Cause.** Hosts b and c resume by force. The power fails, and b's disk goes back. Hosts a and b resume by force, and no disk or coupler tells them of the first resume.
  If the earlier run had the higher epoch, c's return ended the later run, and a start or a plain resume took c's state.
- **Fixed** by one rule: the epochs of two runs are compared only if one run knows of every resume that the other does. `wire::Pedigree` tells, and no clock has a part.
  [The protocol](../../docs/internals/protocol.md#rival-runs) has the rule.
- **Tests.** `RivalRuns.*`, with the calendars set back and either run above, `test_rival_runs.py` on real processes, and `spec/rivals`.

## Why ten numbers are enough

A resume's kind is the first seat that was silent, or none. Two majorities that both lack one seat share at least two seats, so one bad disk cannot hide a resume from a later one of its kind.
The later then has the higher number. Two resumes that miss each other are therefore of different kinds, and each is ahead in its own.

At first the code counted any seat that recorded the resume. If a cut moved between the survey and the record, the silent seat was in that majority, and one old disk could give two runs the same pedigree.
A reader found that, and `rivals-moved-cut` now shows it. Silent seats no longer count.

## What no rule can do

Let two disks have run X, and the third has run Y. X may be the later run. Or X came first, b went back, Y ran, and b was then given the copy that it had after X.
The disks are the same in both histories, and each has one bad disk at a time. So with no live run, nothing may choose unasked. `--force` takes the majority's run, which is right unless a disk went back twice.
A live run is different. Its seats are current only if they agreed to it or caught up since they came up, and a seat that was put back beside a rival cannot do either.

A coupler knows only epochs, and its messages are fixed. If the earlier run has the higher epochs and claims a coupler, it gets that coupler's promise, though it cannot win.
The later run then ends with its outputs safe, and a resume loses no confirmed write.
It cannot go on instead, since that promise looks just like the fence of a resume that has really replaced it.

## Options

| Option | Result |
|---|---|
| Add 64 epochs for each second since the stored run began, and look for states whose cycles are later than their epochs say | Built first, and now deleted. Both were blind if calendars went back, or after a further resume. Three tests failed |
| Send the time at which a run began | Not built. It still trusts calendars |
| A new birth for each forced resume | Not built. An ordinary forced resume must end the old run, so births would need a list of ancestors with no bound |
| Name the run in every record, frame and claim | Not built, since each scan would pay. Each kind has its own range of epochs instead, and a seat asks before it believes another range |
| A pedigree that takes in every start which the answering seats know of | Built, and `spec/rivals` broke it in three resumes. A failed resume is on too few disks, so its number can be given out again, and the later run then passed for an ancestor. Only stored states count now |
| Set a state aside as soon as the rival is proven live | Built, and `spec/rivals` broke that too: a write from before the runs parted was left on one disk. The seat now waits until two disks have the rival |

A resume now adds ten times as many epochs. They stay under 2⁵³ for 10⁸ resumes.

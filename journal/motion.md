# Motion

**The problem.** Five of 28 public projects use motion, among them the only production filler, whose commonest motion instruction is the position cam. vplc could not move an axis.

## Where the core lives

| Option | For | Against |
|---|---|---|
| C++ in the host, behind a service call | Easy to write | Its state needs its own replication, replay and carrying through a deploy. A change to it changes stored programs' results |
| C in a runtime header | State is in the image | The checker cannot see its members, so no tag, capture or online change can |
| **Structured Text in the library** | An axis is an ordinary instance. Results are the same bits everywhere, as for any program | A program with axes takes about 2 CPU-seconds longer to compile |

Only the third was built. The protocol has no case for motion. The compiler adds three calls for each axis (`check/axes.cpp`).

The library is added only if a program names an `MC_` type that it does not declare. Every such program was refused before, so no program that compiled has changed. A search of the text, as for the clocks, would have changed programs with a comment about `MC_Power`.

## Who advances an axis

CODESYS computes a slave in the call of its block, so the order of calls matters, and a block that is not called is an error. TwinCAT's programs often call a block only in one step of a sequence. So blocks only give orders here, and a slave keeps a reference to its master.

The first design advanced axes after the tasks. A command in a scan after missed periods would then have begun with a step of all those periods. Before the tasks, each profile begins at the time of its scan.

## No drift

A position is never the last one plus a step. It is a function of the time since the command, or of the master's whole turns and phase. Large parts, which are whole seconds, turns and cycles, are reduced apart from the small ones.
After a simulated year at 1,001 degrees a second, the master is within 1e-9 degrees and a slave at 5 to 7 within 4e-6. That is one rounding of a large quotient, and does not grow from scan to scan.

`MC_SetPosition` changes only a shift between those coordinates and the program's. That deleted the cases for slaves, the drive's offset and running moves.

## Profiles

The usual way is a table of cases with a closed form for each. A first idea for fewer cases was to search for the peak velocity of two ramps. That is not the quickest if an axis is braking and its target moves a little further, since it must then bring its acceleration to 0.
What was built heads for the top velocity, and searches by 56 halvings for the moment at which to brake. The place of rest is continuous in that moment, so there is always an answer, and there is one case.

Gears and cams use the same planner, on top of the coupling, to take up a difference at their start.

It was compared with Ruckig 0.19.6 (commit 4b30fdc), built from source outside this repository, on 20,000 random cases of each kind. Limits ranged over three to four decades.

| Start | Longer than Ruckig's | Shorter | Worst relative difference in time | In position, at three points |
|---|---|---|---|---|
| At rest | 0 | 0 | 8e-14 | 4e-15 |
| At rest, with another deceleration | 0 | 0 | 7e-14 | 4e-15 |
| Moving | 0 | 0 | 2e-14 | 1e-12 |
| Moving, with no jerk limit | 0 | 0 | 7e-15 | 5e-14 |
| Moving, to a velocity | 0 | 0 | 4e-16 | 2e-13 |
| Up to three times the velocity limit | 0 | 1,791 | 1e-6 in the rest | 4e-6 in the rest |

Ruckig gave no answer in three cases, which are left out. In the last row it first brakes into its limits as a separate step. A reversal with two different ramps was not compared, since Ruckig's two limits go by direction and PLCopen's by energy.

## Stops

A program's time stands still while it is stopped or waits, so a virtual master would have gone on afterwards, and its cam switches with it.

| Option | Result |
|---|---|
| Compare the time of day with the program's | A standby's clock or NTP would stop a line |
| Clear a flag at `vplc start`, as for Logix's prescan | Misses waits for inputs |
| **A scan that does not run sets a bit in the image's first line** | One place, beside the same rule for presses |

A wrong guess: byte 52 of that line looked free, but holds the lost pulse. The line is full, so the two bits share the calendar's flag.

A field has no program, so it cannot know where a control word lies. Hence the description states the safe value, and a wrong one is refused. Zeros would be "disable voltage", on which a motor coasts.

## Commands that are held through a restart

A block's first call sees an edge. In a program with one task that was refused, since no axis has power in the first scan. A slow task may first run later, and a virtual axis of Logix always has power.

| Option | Result |
|---|---|
| Ignore a TRUE in a block's first call | Breaks each block that is called only in one step of a sequence |
| Ignore a TRUE in the first run of the block's task | It shows no error, a held `MC_Stop` would not hold, and a block in a slow task that waits for `Powered` would never start |
| **Give no power until every task has run** | Each task sees what a single one does. The power comes later by the last task's phase, which is under 256 scans and usually under the number of slow tasks |

Logix has the same rule by `S:FS`. Its programs do not wait for a virtual axis's power, and `vplc start` does not restart the count of scans, so that wait could have been a whole interval of the slowest task.
A cam that waited for its lock position outlived a stop if its slave had no drive, and would have begun with its master's next move. A stop now disarms it.

## Vendors' names

TwinCAT and CODESYS give one name to blocks with different inputs and rules, so a program gets one set. A union of all inputs would have hidden those rules: TwinCAT ignores an edge while a block is busy, and counts all turns of a modulo axis.
The rules for `Execute` are those that the manuals of Beckhoff, ABB and Yaskawa state alike. A first version kept `InVelocity` on after `Execute` fell, from memory of PLCopen's second edition. All three manuals say otherwise, and that edition itself could not be opened.
The formula for a cam's scaling is from CODESYS's manual.

These were not found in any manual that could be opened: the default of TwinCAT's `RatioNumerator`, the name of its `ActualVelocity` and its modulo factor for a linear axis; the default `Direction` of CODESYS's `MC_MoveVelocity`, which is taken from a sister block; and its default ramp type.

Logix's instructions are methods of the axis, which keeps a reference to each MOTION_INSTRUCTION, since its bits change while no rung runs. A cam's lock position or end lies between two scans, so the next cam begins as far in as the master has gone since, and the planner takes up the rest.
Logix adds moves, jogs, gears and cams to each other. The core has one order at a time, so that is an error and never a silent replacement.
The manual's pages that could be opened did not settle: the slopes of a spline beside a line, whether a cam's lock position is scaled, the way left over from a merged increment, whether an active immediate home turns the servo on, and error 5.
MAOC stays refused, since those pages give neither the signs of its compensation nor what its outputs do when it is disarmed. The production filler's refusals fell from 56 to 37, most of them for safety, messages and system values.

## What a model tester found

| Find | Remedy |
|---|---|
| A deploy that exchanged two axes' addresses sent each drive the other's target. Both motors jumped 3,000 counts, with no error | An axis keeps its addresses in the image, and other ones are an error. A drive that only moved in the image stops too, since nothing tells the two apart |
| Assigning a structure with an axis made its setpoint jump, and orders to an axis in a `VAR_INPUT` moved only a copy | Copies are refused |
| A buffered cam began at the scan after the last one's end. An absolute one was then refused as off its cam, and a relative one lost up to a scan of the master, 7.95 degrees in the trial, at each change | It begins at that end, as Logix's did |
| `MC_Stop` stayed `Done` while its axis, which had lost its power and got it back, obeyed a move | It shows that it was aborted. Keeping the hold would depart from the state diagram in Beckhoff's manual |
| CODESYS's manual puts the table's zero, and not its first point, at the master of a relative cam | So does vplc, under its names |
| In `RETAIN` variables, a restore made a block idle while its axis went on, and `MC_Home` stayed `Done` through a restart | A block's dealings with its axis are never retained |
| A Logix axis tag that lists its members ran as a structure in 0.7.0. It was refused under both releases' rules, and such a motion group lost its values | They are structures again |

Beckhoff's manual confirms the default of `Override`, and that of CODESYS the defaults of `MC_CamTableSelect`. Rockwell's confirms that a prescan clears `EN`.

## Measured

On two CPUs of a 32-core machine that had a load of 60 to 80 from other work:

| What | Result |
|---|---|
| 32 drives on cams of 64 points, with five blocks each (`bench/st/cams.st`) | 4.88, 4.82 and 4.84 µs a scan |
| The rotary filler in the simulator, 20 kills | Held. 50,000 outputs equal to the reference, a longest gap of 1.06 periods, and no following error |

Seven drills of the example had 20 kills each, at loads of 66 to 109. All had no wrong output and no following error.

| Run | Verdict | Longest gap, in periods | Stall in that gap, of two or three hosts at once |
|---|---|---|---|
| 1 | Late, 45 trips | 7.40 | 14 ms |
| 2 | **Held**, with 191 bottles and no fault | 1.22 | |
| 3 | Late, 10 trips | 3.26 | 4.4 ms |
| 4 | Late, 5 trips | 3.76 | 5.4 ms |
| 5 | Late, 20 trips | 3.73 | 5.3 ms |
| 6 | **Held**, with 191 bottles and no fault | 1.80 | 2.2 ms |
| 7 | Late, 55 trips | 4.56 | 4.1 ms |

In each late run the filler stood from its first trip on, as it should, so only runs 2 and 6 show it in step through all kills. No run has had a quiet machine.

The page's trace of a program at first followed the axes' own code. That took 1.2 million steps for six axes, and gave up at 32. It now takes a call of an axis as a write of unknown values.

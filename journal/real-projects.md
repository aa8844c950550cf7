# Real machines' projects

## The problem

Of 28 public projects, 8 ran with settings outside their files, and none was a real machine. They are numbered as in the table below. None of their code is in this repository.

## The blockers, by projects gained for the work

The order came from `vplc survey` on each project, and from reading the places that it named. The sizes are the lines that each took.

| Blocker | Gains | Size | Built |
|---|---|---|---|
| CODESYS's `.gvl`, `.struct`, `.enum` and task files | 9 | 80 | Yes |
| Errors in code that nothing calls | 7, and half of 17 | 200 | Yes |
| Modules' tags in a partial export | 15, and half of 17 | 130 | Yes |
| Online edits that are not assembled | The rest of 17 | 20 | Yes |
| Fault routines, the fault log, `MSG`, FBD, `LDLG` and `RMPS` | 14, and a part of 13 | 1,100 | Yes |
| PackML V2 and CFC | 3 | 500 | Yes |
| PackML V3, `VAR_GENERIC`, the event logger and task information | 2 | About 700 | No. The logger has nowhere to write, so it would be a stand-in that does nothing |
| Methods in files of their own, and SoftMotion's drive parameters, shared memory or robotics | 11 and 12 | 100, and thousands | No |
| TwinCAT 2's `.EXP`, with UDP sockets and a task of 100 µs | 8 | Over 1,000 | No |
| Libraries that come only compiled | 1 | Unknown | No. Stand-ins would be most of the machine |
| The NC interpreter, torque control, ADS | 4 and 5 | Thousands | No |
| Cam switches, registration, axis attributes, and messages to sockets and the memory card | The rest of 13 | Thousands | No |
| C code, Siemens, B&R | 19 to 24 | | Not in scope |

**14 of the 28 now run,** each for 1,000 scans with status 0 and no stand-in. No recording of their outputs exists, so that says nothing more of their values.

| Project | What it is | Settings outside its files |
|---|---|---|
| 6, 10, 16, 18 | Conveyors, a sorter and PackML states, which ran before | None |
| 25 to 28 | Four of OpenPLC, which ran before | `addresses`, and `order` for three |
| 3 | Two robot cells in TwinCAT, with PackML | None. Commands took both cells through Aborted, Stopped, Idle, Execute, Held and Stopped, and the robot followed |
| 7 | A pick-and-place unit in TwinCAT | None. Its `%I*` and `%Q*` need a `VAR_CONFIG` on a plant |
| 9 | PackML in CODESYS's files | None |
| 14 | The Logix process unit | A period of 2.5 ms. In 40,000 scans it had no fault, and its message timed out and was sent again every 30 s. With its own simulation switched on, 24,000 scans ran its FBD with no fault. It also ran on three hosts |
| 15 | A pallet handler, as one routine | Nine entries of `tags` |
| 17 | A cooker, as one program | Three entries of `tags` |

The filler (13) has 69 blockers in 275 places with its safety task left out, where it had 76 in 631, and 99% of its rungs are accepted. Nearly all the rest is of motion.

## Other projects

The same repositories hold 65 exports of Logix projects, programs and routines, of which 14 run with no settings. In 33 the code uses a module's tag that only `tags` can state, and in 8 an add-on instruction wants a drive's type, so a stated tag can now have one. Seven change a message's settings or send it from text. Of 76 PLCopen files of the pick-and-place unit and its like, 73 have no blocker.
A survey of 2,400 damaged copies of an FBD export and a CFC found no crash. Reading for it showed that a wire out of an output reference was dropped in silence, and it is now refused.

## Fault routines

The process unit's handler clears every fault, so a scan that stops at the first bad subscript would stop a line that Logix keeps running. Its saved history has a fault of code 34, so that has happened.

| Option | Verdict |
|---|---|
| Accept the handler and never run it | Not built. It would be a silent change of meaning |
| Run the handler after the scan has stopped, and start the next scan | Not built. The rest of that scan, with its interlocks, would be lost in every scan |
| Resume in the C runtime | Not built. A fault leaves every function at once, and the C of 0.7 may not change |
| **Test the subscripts before the instruction** | Built. The prescan had such guards already. Only a project with fault routines pays for them |

A fault routine may call what the tasks call, and recursion is refused. So such routines are lowered a third time, with no recovery. 1756-PM014 says that the instruction is skipped and the next one runs. It does not say what the rung's state is after a skipped test, and false is the choice that energizes nothing.
An add-on instruction learns its caller from two inputs and not from a global, since a task may now be interrupted.
The fault's record is still a global. When a slice could end within a fault routine, another task's routine cleared that record meanwhile, and a fault that nothing had handled was lost. So the routines now hold their slice, as `UID` does.

## Messages

A real exchange over CIP would make a scan depend on a reply that standbys do not see. Links and devices are replicated already, so `MSG` copies between its tag and a hidden one that they fill. The end of a message is worked out before the scan and not in the rung, since the process unit pulses its rung for one scan and then reads `DN`.

## LDLG, from saved states

The manual gives only the transfer function. But the L5K form of a saved `LEAD_LAG` shows its hidden coefficients. They are `DeltaT / (2 Lag + DeltaT)` and `(DeltaT - 2 Lag) / (2 Lag + DeltaT)`, which is the bilinear rule. All 205 such tags in the two real controllers agree with that to five digits.
None has a lead, so that half follows from the rule alone. A `Lag` of 0 has `Status` 5 and a working lag of `DeltaT / 2`, as the manual says.

## What no source confirmed

Only pages 117 and 124 of the `RMPS` chapter and the page on program and operator control could be opened. The rest of its modes, `SCL`, the flow of `MSG`, the types of edited rungs and the functions of `Tc2_System`, `Tc2_Utilities` and `Tc2_Math` were written from memory of their manuals. Thirteen saved `RAMP_SOAK` tags agree in what they can show: the operator's inputs follow `Out`, and `ProgValueReset` clears the requests.
A model tester then compared them with the copies of the manuals that a search found:

| Meaning | Source | Result |
|---|---|---|
| `SCL` | 1756-RM006, page 127 | Its limits, alarms and status agree |
| `Tc2_System`, `Tc2_Utilities`, `Tc2_Math` | Beckhoff's pages. For `FLOOR`, `CEIL` and three of the bit functions only others' accounts of them, and for `MEMMOVE` only its declaration | All agree. Two third parties give `MODTURNS(-400.56, 360)` as -1, but Beckhoff's example has -2, as vplc does |
| `Util` | WAGO's manual of that library | All agree |
| `MSG` | 1756-RM003, page 157 | The bits and their meanings agree. Its timing and error codes were not found, so it is listed as unconfirmed |
| Edited rungs | 1756-RM084, page 149 | The types agree. Which of them runs was not found, so they are listed too |
| The modes of `RMPS` | None | They stay listed |

A second search found more pages, and each rule on them now has a test that names its page:

| Instruction | Source | Result |
|---|---|---|
| `RMPS` | 1756-RM006K, pages 117 and 124; its operands in the help of Logix Designer 37; 1756-PM009J, page 19 | Ramps, their deadband, invalid values and the control by program or operator agreed. **Two rules differed.** A tag that had never run skipped its first soak, unless the program set `Initialize`. An output that was no number stayed so for good |
| `MSG` | 1756-RM003N, pages 156, 157 and 165; 1756-PM012, page 11 | The order of its bits, and error 1, agree. Public drivers of CIP give `16#0204` for a timeout. The manual says both that a controller ignores writes to those bits and that they may fault it. vplc takes such writes |
| `PML_StateMachine` | The three figures in section 2.3.1.1 of the manual of `Tc3_PackML_V2`, version 1.2 | Every command in every state of every mode agrees |

Still not found are the pages of `RMPS` on soaking, `Initialize` and the changes between Auto, Manual and Hold, and those of `MSG` on `TO` and its timeout. Nor was the sign of `MAOC`'s offset, or what `MDOC` does to the outputs, so both stay refused.
With these changes the same 14 projects run. The filler's survey took 3.7, 4.0 and 4.0 s and 590 MB on a busy machine.

For CFC, two other public readers take the order of the list too, and in project 3 that order is not the order in which the boxes were made.

## Wrong guesses

- That project 7 needed charts inside actions. vplc had those. Its chart names two actions that were renamed, and nothing calls that chart, so TwinCAT never compiled it.
- That its tasks were read. TwinCAT's PLCopen XML keeps them in `addData`, outside any configuration, and vplc passed them over in silence. That showed only because nothing could be called unused with no task.
- That a type called `E_PMLState` is V2's. Project 2 has V3, and its survey listed dozens of missing values in place of three missing types. V2 now needs one of its own names.
- That project 17 needed SFC and FBD. Its chart has one step, its diagram is empty, and nothing calls either.
- That the manual in project 3 describes the library that it uses. The project has the member names of an earlier version, so both spellings are there.

## Warnings that the description answers

A model tester saw `vplc check` and `vplc deploy` warn "no coupler reaches" for the members of a message that a link feeds, and for tags in `unwired`. So they did for `%I*` variables and axes. The compiler cannot know, since controllers with different links share one compiled program. A warning now keeps the names that it is about, and is put into words for each controller.

## What is not checked

Nine of the fourteen projects that run have no outputs to print, so only their status was checked.

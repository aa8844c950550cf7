# Tasks in slices

**The problem.** All tasks had to end within one period. A slow scan of 2.07 periods tripped the I/O at each run, at a mean load of 5%. The one production filler that we found has five tasks, one of them continuous.

## How a task is interrupted

| Option | For | Against |
|---|---|---|
| A thread for each task, preempted by the clock | What PLCs do | No replay, and a stack is no part of the image |
| The primary times each slice, and records how far it came | Fills the time exactly | One more input for every recording, capture and checker. `vplc run` would give other results than a plant |
| A stack of its own inside the image | No change to the emitted C | It holds addresses, and differs between builds of gcc |
| **A second form of the C, which counts operations and can return and resume** | The place is plain bytes in the image. The protocol has no case for it | The count only estimates the time |

Only the last was built. The emitter already gave every effect a statement and a named temporary, so a pause saves those that are in scope and returns. The next scan makes the same calls again, and each function jumps to its place. Parameters need no saving, since the caller works them out again from its own temporaries. Marks that were made before a call are made again, because the write may come in a later scan.

The saved scratch space lies beyond the part of the image that a pointer can reach, so a program cannot forge an index that has been checked.

A task whose work has a bound that fits into a slice gets none of this, and nor does any program under the rules of 0.7.

## What it sees

| Option | Why, or why not |
|---|---|
| A private copy of all variables, merged at the end | Stored and displayed values would always be whole. But every write of another task or a client to a variable that the run also assigns would be lost: a queue's count, a handshake, a clamped setpoint, a command to an axis. The window is the whole run |
| **Shared variables stay shared. Only inputs and outputs are the run's own** | Programs from PLCs with priorities are written for this, and here the places of an interruption are fewer. The price is that a power cut or a fault can leave half a run's writes |

Outputs are merged by comparison: what the run changed appears at its end. Numbers count as a whole, so that two writers cannot make a value that neither wrote. Bit strings go by the bit, since tasks often share an output byte.

Three things had relied on tasks never being interrupted. Logix's `S:FS`, `S:N` and `S:Z` are globals, and are now swapped as inputs are. `UID` and `UIE` did nothing, and now hold the slice open. A press lasted one interval, and now lasts until a whole run has had it.

## How much is a slice

A 100 ms task that needs 20 ms must get 0.4 ms in each period of 2 ms, and a scan should stay under 1 ms. So the estimate must be right within a factor of 2.5.
These are mean times for 2,000,000 operations, by `vplc check --measure`, one run each on a 32-core machine with a load of about 70:

| A round of the loop | µs | A round of the loop | µs |
|---|---|---|---|
| `SQRT` and a sum | 250 | `SIN` and a sum | 369 |
| A division of reals | 295 | A copy of 2 KB | 430 |
| `CONCAT` and `FIND` | 322 | `MOD` of a hash | 548 |
| A `TON` of an array | 327 | `SIN` of its own result | 584 |
| An integer generator | 337 | A filter on one real | 603 |
| A step of a bubble sort | 338 | A sum of integers | 619 |
| A filter on a table | 352 | A CRC, bit by bit | 868 |

The spread is 3.5, so no default suits all code. The first was 1 operation for each nanosecond of the period, with which eight of these fourteen would overrun. It is 1.5, with which one would, and one would take 1.3 ms. `SLICE` is for those, and `vplc check` names both cases.

A slice that grows after an overrun was not built: it would trade a late slow task for late quick ones.
At first each task had a whole slice. Three long tasks would then have filled the period, so they share the scan's operations by priority. Each keeps an eighth, since tasks with no priority run in the order of their declaration.

**Wrong guesses.** The first form resumed inside its loop, which gives a loop two ways in. The second tested at the start of a round, where an exit before the first store keeps gcc from holding variables in registers. Moving both gained about a quarter on some loops, which is little more than the noise, and nothing on the sum of integers.

## What pausing costs

Code that could pause was up to 5 times slower than the same loop in a plain task. `bench/st/slices.cpp` gives the time of a round in ns, the least of nine runs on a busy machine:

| A round | Cannot pause | Batches | And ranges, and short branches paid ahead |
|---|---|---|---|
| A sum of integers | 0.08 to 0.12 | 0.77 | 0.33 |
| A scaled table | 0.73 to 1.18 | 1.66 | 1.42 |
| The largest of a table | 0.48 to 0.75 | 0.93 | 0.32 |
| A step of a bubble sort | 0.31 to 0.55 | 1.39 | 0.70 |
| An integer generator | 0.45 to 0.50 | 0.69 | 0.67 |
| A CRC, bit by bit | 14 to 15 | 39 | 14 |
| A filter, a function, a `WHILE`, `SQRT`, `SIN` and a `TON` | 2 to 26 | The same | The same |

1. **Batches.** A `FOR` with no pause inside runs as many rounds as cannot use the slice up, with no test between them. The slice ends at the same round as it did.
2. **Ranges.** A count that comes back from the image may be anything, so gcc checked each index again. A `MAX` with the loop's start, which changes nothing, gives it the range back. `__builtin_unreachable` was tried, and gave no vectors either.
3. **Short branches** are paid for whether they are taken or not. A payment inside one kept gcc from replacing the jump, which the CRC then mispredicted.

The sum is still 3 to 4 times slower, at one cycle a round: at `-O2`, gcc uses vectors only where it knows the count of rounds.

## What a pause must keep

A string that went through an interface's method was lost: the caller gives strings only to the first call, and the code that picks the class could pause before passing them on. It now has no pause of its own. A review found three more:

- A call that resumes worked out `SEL(text = 'x', a, b)` again for the address of a structure, from a text that was gone. Such an address is now kept.
- A held operand could put an unsettled not-a-number into the image, whose bits may differ between two builds of gcc.
- An axis got power once every task had been due. A task could reach a retained `Execute` in a later slice, and so move the axis after a restart. Axes now wait for the end of each first run.

[A patch](slices-everywhere.patch) runs every scan of the compiler's tests once more, in slices of one operation and at a new address for each slice, and compares all variables and marks. With `FORCED_SLICE=1` that was 19,938 scans in 127,434 slices, and no value differed. It leaves out 61 programs with several tasks, and Logix's status flags. Four tests fail under it as they should: two expect the step budget, one the size of the image, and one runs in slices already.
It is not in the suite, since it needs a switch in the checker. `ARunMayPauseAnywhereAndGivesTheSameResults` is.

## Deploys and faults

A deploy waits for a scan with no run under way. With two long tasks that may never come, so the primary sets a bit that keeps new long runs from beginning. After a fault it clears another, since the run would only fault again on the inputs and temporaries that it has kept. Both are patches among the scan's writes, as presses are, so recordings and the reference run need nothing new.

## What is shown

In the simulator, with scans of 600 µs at 2 ms, the longest gap stays within two periods through a kill at each of 12 moments, and no run is lost or repeated.

On real processes, `bench/st/slow_task` has a 2 ms task beside a 100 ms task of 20 ms. Each drill took 60 s and 20 kills. Three hosts and a field shared four CPUs with compilers, at loads of 60 to 190. No value was wrong in any run.
The drill had too few CPUs for its canary, so its floor cannot show a stop of the whole machine.

| Slices | Longest gap, in periods | Its floor | Misses | Why |
|---|---|---|---|---|
| Whole, for a task of 10 ms | 1.55 | 1.00 | 0 | |
| Whole | 45.52 | 1.00 | 7 | All hosts and the field stalled for 38 to 71 ms. Most others were takeovers of 2.02 to 2.16 periods |
| Whole | 19.06 | 1.00 | 8 | All stalled for 12 to 26 ms. Takeovers took up to 2.27 periods |
| Spread | 3.34 | 1.00 | 9 | The field or the hosts stalled for 4 to 6 ms |
| Spread | 27.70 | 12.06 | 44 | Stalls of up to 40 ms, at a load of 150 |
| Spread | 14.97 | 1.42 | 3 | Two stalls, and one takeover of 2.26 periods with none |

A whole slice of this loop takes 1 ms. A takeover must repeat the scan, and that no longer fitted into two periods, though the task left half of its scans idle. So a periodic task now remembers the work of its longest run, and spreads that over seven eighths of its interval. Going by the last run would make a task whose work varies overrun again and again.
Its first run after a start or a deploy still takes whole slices, and so does a continuous task.

A scan now takes 0.5 to 0.6 ms. **No run with the task of 20 ms has held every deadline, and none had a quiet machine.**
Three more runs are left out, since hosts crashed. Their build had mixed objects from the middle of a rebase. One of them had a single miss, in a stall, and no other gap over 1.60 periods.

Before slices, such a plant tripped 179 times in 20 s, with a longest gap of 20.6 periods.

## On a machine of its own

Three drills of `bench/st/slow_task`, of 40 s with 20 kills, ran at 1fcb4908 on a virtual AMD EPYC of 32 cores. Their longest gaps were 1.66, **2.92 and 2.31** periods, with 0, 1 and 1 trips, and 17, 6 and 20 machine stops. So two periods held in one run of three.
Both misses were takeovers with a floor of 1.0, in which the suspicion took 3.5 and 2.3 ms and the release 1.8 ms. We took the release for a slice that the successor ran first, which was wrong.

## What held up a takeover

A trial build printed each claim's timers, and every copy's steps around each long gap. Three more drills of the same code, with no machine stop, had gaps of 1.67, 1.76 and 1.71. Times are in ms after the lost scan was due. Its outputs are due at 1.0, and late at 3.0.

| Step | Ends at | Of that, a slice |
|---|---|---|
| The dead primary's record is expected | 0.5 | 0.5 |
| The first standby claims, or the second if the first has stalled | 1.2, or 1.7 | |
| It has won | 0.06 later | |
| Its scan ends, and the frames leave | 0.5 to 0.7 later | All but 0.01 |

The "release" of the reports was no slice. It is the wait until the second standby repeats the last frames, and so a part of the suspicion. Nor did a slice keep a standby from hearing, since only the primary runs one. There were two other causes.

### The successor's slice

| Option | Verdict |
|---|---|
| Run slices after the record has left | Not built. They would belong to the next scan, whose inputs and time are not known yet, and the lane would be deaf while frames are due |
| Skip the task's turn in a late scan | Not built. Inputs, events and presses count on a turn in every scan |
| **Give a long run no work in a late scan** | Built. It pauses at its first chance. The primary says so by a patch among the scan's writes, so a replay needs nothing new |
| Also start sliced scans early, and expect their records sooner | Not built. It would gain the other 0.25 periods. But with a call or a link there is no head start, and a living primary would have only 0.2 ms left before a claim |

No two scans in a row are cut short, and such a scan does not count towards the fault of a run that never ends. So a lane that is always late can neither starve a task nor fault it.
The simulator had charged every scan alike, so a program can now state its own work. With slices of about 1 ms, the worst of 12 moments went from 1.99 to 1.48 periods for a death, and from 1.53 to 1.32 for a stall of 1.5 ms. On real processes a takeover's scan takes 11 µs.

With only that change, at eb7938ac, on the 32 cores. Each drill has 40 s and 20 kills, and no value was wrong:

| | First | Second | Third |
|---|---|---|---|
| `bench/st/slow_task`: longest gap | 1.47 | 1.40 | **2.79** |
| Trips, and machine stops | 0, 4 | 0, 0 | 1, 3 |
| `examples/rotary`: longest gap | 1.22 | **2.63** | 1.06 |
| Trips, and machine stops | 0, 8 | 5, 6 | 0, 0 |
| Following errors | 0 | 0 | 0 |
| 32 cammed axes, in µs a scan | 5.16 | 5.15 | 5.15 |

On four CPUs shared with compilers, alternately, the old code had 19.94, 2.02 and 1.69, and this 1.50, 20.20 and 2.51. Each of those over 2 was a stall of the field or of several hosts.

### The wait after a standby's own stall

The miss of 2.79 has the figures of the old ones: 3.5 ms of suspicion and 1.9 of release. But the rotary filler had one too, and has no slices. In both, the two standbys stalled during the takeover, for 0.9 to 1.7 ms.
A lane that is back from a stall waits, in case its primary shared that. If less than 0.2 periods were left before the last useful claim, it gave the outputs up, and waited as long as it had stalled.
That is right when all stall together. It is wrong if the record was missing before the stall began, so such a standby now claims in time.

In the simulator, standbys that are back 0.35, 0.25 and 0.15 periods before the limit had gaps of 2.31, 2.51 and 2.71, and now hold. The price could be needless takeovers when stalls come unevenly. These are sums of three seeds of 2 s, for `--hosts 12 --controllers 2ms=80` on 12 CPUs:

| `--disturb` | Trips before | After | Takeovers before | After |
|---|---|---|---|---|
| `stops` | 15,257 | 14,582 | 1,043 | 985 |
| `stalls`, `noise` and `hiccups` | 0 | 0 | 1,121 | 1,121 |
| `pause` | 118,800 | 118,800 | 2 | 2 |

With this second change, on the four shared CPUs, at a load of 70, the slow task had 1.39 periods. The rotary filler had 2.05, with 10 misses and no trip or following error, and the field had stalled in its longest gaps.
The real stalls fit it by their lengths, but their times were not recorded. If both standbys stand still past the limit, no rule can help.

## At the release

These drills ran at f20f6702, on a virtual AMD EPYC of 32 cores that lost at most 0.15 s of CPU time in each. Each had 40 s, 20 kills and a fresh seed. All six held, with no trip, wrong value or following error.

| | First | Second | Third |
|---|---|---|---|
| `bench/st/slow_task`: longest gap | 1.23 | 1.45 | 1.44 |
| Machine stops, and the seed | 0, 15404 | 0, 26561 | 0, 23268 |
| `examples/rotary`: longest gap | 1.17 | 1.10 | 1.06 |
| Machine stops, and the seed | 0, 25424 | 0, 24929 | 1, 3948 |

This machine was quieter than the one that had the misses, with one stop where that had 21. So the runs show that the bound holds, and not that the second change has ended those misses.

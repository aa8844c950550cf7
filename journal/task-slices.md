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

## Deploys and faults

A deploy waits for a scan with no run under way. With two long tasks that may never come, so the primary sets a bit that keeps new long runs from beginning. After a fault it clears another, since the run would only fault again on the inputs and temporaries that it has kept. Both are patches among the scan's writes, as presses are, so recordings and the reference run need nothing new.

## What is shown

In the simulator, with scans of 600 µs at 2 ms, the longest gap stays within two periods through a kill at each of 12 moments, and no run is lost or repeated.

On real processes it is **not shown**. Three hosts and a field shared three CPUs of that busy machine, for 20 s with 5 kills, at 2 ms beside a 100 ms task of about 22 ms. No value was wrong in any run.

| Program | Periods missed | Longest gap, in periods | Trips |
|---|---|---|---|
| Before, with the step budget raised | 1,563 | 20.6 | 179 |
| In slices, three runs | 36, 136, 18 | 8.5, 17.8, 4.7 | 17, 97, 31 |
| With an empty slow task, two runs | 457, 10 | 61.6, 3.7 | 179, 8 |

The machine's stalls hide the rest, so this needs a quiet one.

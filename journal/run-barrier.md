# One barrier between the runs of sliced tasks

**The problem.** Only a deploy knew that a run can be half done. A shutdown left half a run in retained values, and a restore gave a chart two active steps. The deploy's wait held every long task back with one flag, so a 100 ms task missed about 200 turns behind a run of 16 s.

## The barrier

A change, a restore, a backup and the end of a run all wait for a scan with no run under way. Only an operator's stop or a fault lets a run be given up.

| How to reach it | Why, or why not |
|---|---|
| Hold all tasks, as before | A quick task waits for the slowest. Backups would have made that happen daily |
| Hold all tasks, but only when every run is near its end | With three busy tasks, two must be near their ends at once, which may never happen |
| Decide it in the program | It is the simplest, but needs a deploy. That deploy would itself freeze the line |
| **The host holds each task once no run under way is longer than its own interval or run** | It comes with the roll. The task with the longest runs is always held, so the wait ends. Each waits only for runs that are no longer than its own pace |

A program of the rules of 0.8 has only the one flag, and holds each task whose last run had several slices. So the host exempts a task by making that count 1 for a scan, and puts it back in the next. The same serves the rules of 0.9, so there is one mechanism. All of it is patches, which a replay repeats.

In the simulator, beside runs of 3, 13 and 250 slices, the task with an interval of 5 scans begins again within 12, and the continuous one within 45.

A run that is spread over more than a second gets whole slices, since a call waits for only 10 s and a shutdown for 3 s. Shorter runs keep their size, so a backup does not lengthen the scans of most programs.

**What failed.** At first a waiting backup held the tasks at rest too. Backups with no pause between them then let no long task begin at all, and any reader can ask for those. Now the scan after one at rest holds nothing, unless the run is ending.

**Event tasks** could not be held, since a change would have dropped the event. Under the rules of 0.9 a hidden BOOL carries it. A second event ends the hold, so that none is merged with the first.

## Outputs

A run's outputs are merged by comparison. A number was held whole, so that two writers cannot make a value that neither wrote. But a Logix output card is a number too.

| Option | Why, or why not |
|---|---|
| Note each assignment as it happens | Exact, but small functions and library blocks are shared with the quick tasks, whose scans would pay for it |
| Merge all by the bit | Two writers of a speed could make a third speed |
| **By the bit if the program may assign a part of the number** | No cost in a scan. It errs towards bits, which needs two writers of one number to do harm |

## Power cuts and faults

Neither can wait for the barrier.

| Option | Why, or why not |
|---|---|
| Store only scans at rest, with the confirmed writes since | Beside a run of 16 s, a quick task's retained counts would be 16 s old. The promise is one second |
| Undo the run's writes | Other tasks have read them, and acted on them. A Logix fault routine's writes would go too |
| Choose a scan at rest within the 50 ms before a disk's round | It costs nothing, but covers no task of 100 ms |
| **Save at the first scan at rest after 170 ms, and in a run only after 340 ms** | The state stays as fresh as before. In the simulator, torn states fell from 34 of 40 to none, for runs of 100 ms. It takes up to three times the syncs on a host that has such a controller |

For a run of over a second that shares variables with a quick task, no stored state is both fresh and whole. A client's write is saved at once, so it stores half a run until the next save.

## A copy for each run

The objection to undoing a run holds only once something else depends on it. Until then the run can be dropped like a transaction, which leaves the state of a task that was late.

| Option | Why, or why not |
|---|---|
| Hide retained writes until the run ends, as outputs are | It needs no change to restarts. But it copies them four times in each slice, and a client's write must be merged number by number |
| Undo the task's own variables whatever else it has done | A run that took a part from a shared stock, and put it into its own count, would lose the part |
| Refuse by the program's text any task that shares a variable | Nearly every task hands over a result, at its end |
| Let clients' writes reach the copy too | Every replay would have to do the same. And the run has read the value, so neither version is whole |
| **Copy as a run begins, and give the copy up at the first sign that it is seen** | Chosen |

Each slice takes a digest of the shared variables before and after itself. Once a scan would not do, since a quick task can take a request and clear it in the same scan. The primary gives the copy up with a patch if a write or a press touches its variables. Comparing values would miss a write of just what the run had left.
It also gives it up if the copy lacks a forced value, or one that a link has sent. Clients may have read a value that is then undone, as they may after any power cut.
A resume works its patches out from an image that it has read, so the primary turns it away if the copy has been given up since. [A tester found these gaps](bugs/undoing-a-run-undoes-more.md).

The copy lies behind the task's record, and the layout names it. So it is stored, and a start with an edited program finds it too. So does the deploy that mends a fault.

It costs a copy of up to 256 KB for each run, and two passes over up to 64 KB for each slice. Those variables take twice the memory, disk and replication.

These are the mean scans that `vplc check --measure` gave for a 2 ms controller with one continuous task, whose own work is next to nothing. The machine was shared and busy.

| The task has | With no copy | With a digest of one chain | Of four chains, as now |
|---|---|---|---|
| 64 bytes of each kind | 0.1 µs | 0.1 µs | 0.1 µs |
| 254 KB retained, and a run in each scan | 0.1 µs | 5.7 µs | 8.2 µs |
| 62 KB shared, and a run in each scan | 0.1 µs | 14.5 µs | 4.2 µs |
| 62 KB shared, and runs of many slices | 0.9 µs | 30.6 µs | 8.5 µs |
| Both, and a run in each scan | 0.1 µs | 20.9 µs | 9.6 µs |

The second row's code is the same in both columns, so it shows the noise. With one chain, the primary's process took 188 to 205 µs of CPU for each scan in the last four rows, against 141 to 168 µs with no copy.
One chain waits for each multiplication, and sixteen such tasks would have taken a quarter of the period. A task that always fits into its slice has neither copy nor digest.

## What it costs

A backup, a restore or a shutdown takes up to one run longer. A task may begin late by the runs of tasks that are as quick as itself. A scan in which nothing waits has one more test of the host's presence.
A shutdown still cuts a run that needs over 3 s of whole slices.

# Where a host's memory is

## The problem

A host must stay under 256 MB, and the goal is 128. Release 0.8.0 had 186 MB under the reference load, and up to 530 after deploys of a large program.

## A host with the reference plant's share

Six hosts ran 120 controllers at stretch 5. The largest had 100 MB at the start, 140 to 167 after 30 s, and 181 to 193 after ten deploys that changed every program.
The rows are from `heaptrack` and `/proc/PID/smaps`.

| MB | What | Could it be less? |
|---|---|---|
| 48 | The flight recorder's reels | The busiest controllers fill any budget, so less means shorter captures |
| 15 | The recorder's states and tapes | |
| 37 | The lanes' heaps: 28 for 60 copies, and room for a dead host's | Only with page faults in a takeover |
| 18 | The state for the disk, in each of 120 seats and in the log | By 5, if a spare's first save may take page faults |
| 23 | vplc's code and its libraries, which are pages of files | |
| 9 | Initial images and descriptions | |
| 5 | Stacks, the API and the history | |
| 30 | After deploys: two more sets of programs and initial images | A trim of all heaps each second found about a third of that free |

**So the goal of 128 MB is missed, and is below the sum of what the host promises:** 48 MB of captures, takeovers with no page fault, and a rollback with no compiler.
Packing the reels would cost an estimated 2 µs a scan, and was not built.

After 30 such deploys the largest had 202 MB, and 220 at the peak of two trips of all its couplers.

`heaptrack` showed no leak between the 4th and the 24th deploy, but two kinds of waste. Each of the recorder's states doubled when a deploy added a variable. And initial images were freed into the heaps of threads that never looked again.
With both mended, 120 controllers of one period had 140 to 148 MB after 30 deploys, against 145 to 157 in a plant that ran beside them.
[It still creeps up](bugs/free-memory-creeps-up-with-deploys.md). Giving back after every small compilation too saved nothing that showed, and doubled a deploy's calls of `madvise`, which can interrupt the lanes.

## Deploys of a large program

The program has 40,000 variables and 4,000 statements. It takes 33 MB once compiled, and 125 MB on the way. Each row is one run of three idle hosts.

| Build | After each deploy, MB | Peak |
|---|---|---|
| Before | 154, 162, 288, 304 | 383 |
| The same with no locked memory, and `malloc_trim` each second | 106, 130, 153, 196 | |
| The compiling thread gives back, and stays until its program has gone. Layouts are compared in place | 68, 108, 148, 149, 151, 151 | 336 |
| A lane's last call no longer holds a program. Three deploys | 116 at the end, and 157 on one host | 276 |
| The same on a primary, with four deploys in a row | 440 at the end | 672 |
| The API's threads, which plan the change there, give back too | 123 at the end | 356 |

| Option | Against |
|---|---|
| `malloc_trim` | It does nothing to locked memory, and takes the locks of the lanes' heaps |
| Compiling in a process apart | The host needs the types and tags, so they would need a format |
| Another allocator for the whole host | Lanes' heaps, limits on memory and the sanitizer would all need new rules |
| One thread for all compiling | A start with many large programs would take them in turn |
| **A thread for each large program** | An idle thread, and a heap's address space, for each. So a host near a limit on its mappings does without |

**The wrong guess** of the first attempt was that the program lies scattered through the 125 MB. It stands on 39. What stayed were the heaps of threads that had ended, which nobody could reach, and a different one was filled each time.

[The peak is still over 256 MB](bugs/planning-a-large-change-passes-256-mb.md) for such a program.

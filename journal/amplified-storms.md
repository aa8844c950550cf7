# A storm that the plant made worse

## The problem

On a machine whose CPUs were stolen, stops of at most 32 ms gave [a gap of 76 ms, 958,480 trips and hosts of 362 MB](figures-0.8.0.md).
We then took 30% of every CPU from the reference plant for 6 s, in bursts of 0.3 to 3 ms. It had 2,277,131 trips, and 709,930 with no standbys. **Five seconds after the cause had ended, its 10 ms lanes still had gaps of over six periods.**
That was one run each, on 32 cores from which other tenants took time too.

## Where the work went

The simulator, with the same bursts on the same plant, showed the same: 75,684 trips in 0.6 s, against 36,902. It also counts every message. For each 100 ms:

| | Calm | At the storm's end | 0.2 s after it |
|---|---|---|---|
| Datagrams of all lanes | 30,293 | 83,645 | 54,861 |
| Records and fills, at 2 ms | 21,896 | 35,171 | 22,030 |
| Surveys, each with a report | 0 | 6,339 | 1,093 |
| Claims | 0 | 496 | 0 |
| Repeats | 299 | 1,128 | 33 |

Claims and repeats, which all earlier work had gone for, were a small part. The loop was in the placement:

1. Each takeover is a strike against the old primary, and leaves one member.
2. A seat with a strike must answer 25 times in a row promptly, which nobody does in a storm. So the place stays vacant, and each stall of either copy is another claim.
3. The new primary asks five seats, every 6 ms at first, and fills a spare with 64 KB.
4. A spare shares no datagram with its primary. So the same records now take twice the datagrams, lanes are later, and there are more takeovers.
5. The way home needs 20 prompt scans, and seats that are no longer shunned. An overloaded plant has neither.

With hosts 2.1 times slower, which a calm plant bears with no miss, that state outlasted its cause for as long as we ran it. [Earlier searches](bugs/kb27-slow-spell.md#the-lasting-storm-has-no-test) had missed it, since one stall moves too few copies.

## The rule

Every lane already tells its partners when it has stalled. If all of a controller's usual hosts have done so within a second, and are still heard, no seat is to blame and none would be better.
The primary then neither gives nor heeds strikes, and asks only the usual seats that lack a copy. One grey host, or two, is still left. A host that dies is no longer heard, which ends the rule for its controllers after 100 ms.

## What each change gains

The simulator, with 80 controllers at 2 ms on 12 hosts and 16 CPUs. Each figure is the sum of trips over three seeds, with 0.6 s of stolen time each. A column is the share that was stolen, and the longest burst.

| | 8%, 3 ms | 15%, 3 ms | 30%, 3 ms | 15%, 10 ms | 15%, 30 ms | 30%, 30 ms |
|---|---|---|---|---|---|---|
| No standbys | 12,117 | 23,414 | 44,781 | 39,759 | 25,230 | 51,094 |
| Two, before | 2,035 | 16,603 | 87,859 | 18,983 | 14,142 | 47,803 |
| Only usual seats are asked | 1,201 | 10,305 | 65,425 | 13,421 | 8,881 | 36,645 |
| That, and no strikes are given | 991 | 8,435 | 55,282 | 11,713 | 8,707 | 34,327 |
| That, but none are heeded instead | 1,175 | 7,175 | 54,059 | 11,361 | 7,475 | 35,241 |
| **All three** | 666 | 7,836 | 51,307 | 9,590 | 7,324 | 33,907 |
| And a claim that is over a period late waits until 2.5 | 1,693 | 8,944 | 50,338 | 12,539 | 8,961 | 42,765 |
| One standby, before | 4,149 | 16,198 | 63,419 | 19,140 | 12,395 | 41,958 |
| One standby, with all three | 2,433 | 8,272 | 42,949 | 13,099 | 10,039 | 35,049 |

Degraded scans in the third column fell from 17,040 to 5,155. With hosts 2.1 times slower, the last miss now comes within 0.3 s of the cause's end, and all primaries are home after 0.6 s.

**In the third column two standbys still trip 15% more than none.** Every stall there ends about when a takeover would, so a takeover gains nothing, and costs work.

### On real CPUs

The reference plant on a quiet machine of 32 cores, with 30% of every CPU taken for 5 s. The builds alternated, and differ in this rule and a smaller budget for captures. `bench/rough_day.py busy busy-alone` makes such runs.

| | Before | With the rule | No standbys |
|---|---|---|---|
| Trips | 1,771,448, 1,602,781 | 1,149,211, 1,116,939 | 438,563 |
| Degraded scans | 101,252, 94,523 | 22,559, 24,471 | |
| Takeovers | 35,122, 34,474 | 24,948, 27,062 | |
| Longest gap at 2 ms | 28.4, 22.1 | **54.6**, 24.7 | 9.2 |
| Longest gap at 10 ms, from 1 to 4 s after the cause | 9.1, 6.8 | 1.3, 1.2 | 1.2 |
| The same at 2 ms | 4.9, 1.6 | 1.5, 1.6 | 1.4 |
| The largest host, in MB | 241, 255 | 255, 257 | 129 |

**The storm now ends with its cause, but standbys still trip 2.6 times as much as none.** A profile of the lanes in a storm is flat, with next to no idle time.
With two standbys, the CPUs of the 10 ms lanes are two thirds full in a calm plant, so 30% less of them leaves nothing. No rule about takeovers gives that time back.

## What failed

| Tried | Result |
|---|---|
| No claim in a storm until three periods have passed | It wins where all stalls are short and dense, with 14,799 trips for 19,181 in one seed. Where some are long it has two to three times the trips. A lane cannot know which kind it is waiting out |
| Putting off only the claims that are too late for the watchdog | The table has one of five settings. None was better overall |
| A primary that waits two periods for its members, and one that votes no silent member out | Worse in eight columns of ten |
| An overloaded primary fills no vacant second place | With hosts 1.3 times slower, 31,832 trips for 29,738, and twice the degraded scans. Each stall of its one standby is then a claim |
| Its standbys neither compare scans nor send each other's frames | 30,358 for 29,738 |
| An overloaded lane waits four periods before it claims | 27,773 for 29,738, which is not worth a rule |
| Keeping a silent learner for longer, and asking at once after a takeover | No gain |

[`amplified-storms.patch`](amplified-storms.patch) has the simulator's counts and bursts, and the trials in overload. `vplc simulate --disturb busy` has the third column's.

## Memory in a storm

The flight recorder took nearly all that a storm added: in a host of a small plant, its thread's heap went from 44 to 132 MB in 14 s.

- Captures that wait for the disk had 56 MB beside the reels' 48. The two now share 72 MB.
- A deposed primary has to undo its last scan, and then put its whole state on the tape: 80 KB, copied on the lane. Thousands of those a second made each tape grow to 16 MB, and pushed the scans before a trip off the reels.
  The tape now says that a scan was undone, and carries the usual changes. We did not build a limit on whole states instead, since it would leave gaps in just the captures that a storm causes.

Those two were not enough. In 20 s of the storm at full size, the largest host had 267 MB with the first, and **331 MB with both.** We guessed that undone scans left holes in the heap,
but cutting strips in place gave 219 and 234 MB in a small plant, for 217 and 217. The other suspect was a recorder that gets little CPU, since the heap keeps its peak:

- A tape grew whenever it was full, also if only its reader was late. It now stays as it is once it has held half a second.
- The recorder put all tapes onto the reels before it looked at its budget. It now looks after every 4 MB.

Together they took that small plant from 247 to 226 MB, beside 40 busy processes, in one run each. **At full size the largest host then had 265 and 263 MB, which still misses 256.**
Other tenants took 47 and 51 s from those two runs, against 1.5 s from the one with 331 MB, and they had 5.7 and 6.0 million trips. What is left is about 100 MB for the recorder, 55 for the lanes and 25 for the main heap.
Up to a dozen other threads' heaps hold 3 to 4 MB each, and are the next place to look.

## Rough days, and no real-time priority

These are from `bench/rough_day.py` at 2bcc8fac, on a quiet machine, with one run each. None had a wrong output.

| | Trips | Longest gap at 2, 10 and 100 ms | The largest host, in MB |
|---|---|---|---|
| `noise` | 0 | 1.92, 1.51, 1.05 | 189 |
| `hiccups` | 0 | 1.91, 1.57, 1.05 | 191 |
| `brownout` | 0 | 1.79, 1.92, 1.11 | 189 |
| `stalls` | 0 | 1.83, 1.50, 1.06 | 175 |
| `pause`, with a median gap of 3.96 | 48,000 | 4.26, 1.74, 1.05 | 220 |
| `crowded`, for 6 s | 1,455 | 3.60, 3.87, 1.06 | 226 |
| `half`, for 6 s | 349 | 4.61, 1.59, 1.02 | 118 |

Three hosts on four CPUs, beside 16 busy processes for 3 s, had no trip with real-time priority. Without it they had 109,853 before the rule and 76,188 with it, and in both runs gaps of up to three periods afterwards.

**With no real-time priority, a drill on nearly full CPUs still does not become calm.** Thirty hosts at ten times the periods, on five or six CPUs, were in a storm from their start, with or without the rule. One such run had 123 controllers that released nothing in its last second.
Their fields refused 84,000 to 129,000 frames for old inputs, so we take the simulated field to be what falls behind: it has a few threads among 90 lanes. But giving the hosts six more steps of `nice` did not help.
On five CPUs, one run of the old build did not start, and neither did one of the new with real-time priority. Six such plants shared the machine, so they may simply have been too large.

## Planned work

We traced the lanes of the reference plant through the rolling restart of nine hosts, which took 70 s. A timer sampled every CPU 2,000 times a second, and every wait, preemption and page fault of a lane was logged.

| What kept lanes from their work | In all |
|---|---|
| The virtual CPU did not run, so that samples are missing. The hypervisor reported 4.9 s as stolen | 4,715 ms |
| Passes of the 2 ms lanes, beyond their first millisecond | 50 ms |
| Page faults of the 2 ms and 10 ms lanes | 341 faults |
| Waits of a lane for a lock of the kernel, of over 0.3 ms | None |

The run had 1,314 trips. Of those, 1,157 came in two stops of the whole machine, 100 ms apart, which is [the beat of a CPU quota](stalls.md#what-it-did-not-cure). The other four episodes each had 6 to 12 lanes stall together, for 2.6 to 4.6 ms.
**So a rolling restart still trips on that machine, and we found nothing that a starting or stopping host does to the lanes.** A deploy of all 600 programs held, with a gap of 1.46 and no trip, in one run.

Two earlier traces did find faults of our own:

- Lanes had thousands of page faults as they were given copies. [Their memory is now ready](late-claims.md).
- A lane that grew its heap waited in `mprotect` for the lock of the address space: 11 ms beside compilers, and 134 ms on average in a start that was short of CPU. A thread of low priority holds that lock while it waits for a CPU.
  Each lane now maps room for a copy at every seat before it starts. The trace above is from after that.

A roll from 0.7.0 at five times the periods once had 2,494 trips, with 30 lanes stalled together. Five hosts of such a roll had none here, though 343 s were stolen from it. That cause is still not known.

## The checker in a long run

With `--check-live`, the checker kept up with the reference plant through 48 s and eight kills: its backlog peaked at 22 MB, and it ended 0.7 s after the plant. That run had 1,421 trips, with 6 s stolen.
On a machine that other tenants disturbed far more, such a drill of 30 s had not reported after 100 s, when we ended it. The checker needs about eight CPUs, of which the plant's own programs are three fifths, so it cannot be made much cheaper.
A drill of 15 minutes packs 37 GB of events, and begins to judge at a quarter of the free memory. **None was run.** We did not move the backlog to disk: our machines have no more free disk than memory, and the hosts' stores share it.

# Why claims came late

## The problem

On a quiet machine the longest gaps were [2.16 and 1.98 at 2 ms, and 1.60 and 1.90 at 10 ms](figures-0.8.0.md). Nearly all of each was the wait before a claim.
By the timetable, [no single stall or death](../docs/internals/protocol.md#when-a-copy-claims) need cost over 1.2. A sweep of one simulated controller over every phase and seven lengths gives at most 1.05 for the primary, 1.07 for the first standby and 1.01 for the second.

## Method

A trial build logged the terms of each claim and each late repeat, and each long pass of a lane with the stack at which a knock had interrupted it. `late-claims.patch`, for ff768755, has that, and a switch for each idea.
Real runs had the full plant on a virtual AMD EPYC with 32 cores and Linux 6.18. Times are in periods, from when the outputs were due.

## What the logs showed

Three drills of 42 s with 7 kills had longest gaps of 2.68, 1.51 and 1.76 at 2 ms, and 1.96, 1.40 and 1.39 at 10 ms.

| Seen in | Cause | Change |
|---|---|---|
| Eight of the nine gaps over 1.6 at 2 ms that were listed | The primary had been heard, so its standby waited, and then claimed all the same at 0.27 to 1.41. That is the worst of both: the claim fenced the late scan | The grace is 0.2 and twice the lag. It was 0.45 and four times |
| Among those | A lag of 0.03 put the standby's lane in recovery, which added a whole period of grace | Deleted. The grace counts from the end of the wait after its own stall |
| Among those, and 1.96 at 10 ms | A primary that had stalled alone said that it was back, and got 0.6 more. It then needed 0.45 to reach its scans, or stalled again | Only a lane that has just stalled too waits for it |
| Most gaps of 1.36 to 1.51, at both periods | The first standby had stopped, and the primary's lag of 0.1 to 0.2 put its frames off | Only an overload does |
| A trace of six hosts | A spare's lane stood still in 950 page faults at each kill, as it made the dead host's copies | It touches memory for every seat in advance, about 17 MB more. It had counted only the first spare, and no ledger |

So the rule is now that **a standby's patience depends on its own lane, and not on the partner's excuses.** If that lane is calm a takeover takes 0.15 to 0.3, and no backlog is surely quicker.

Why 10 ms reached 1.9 with stalls of a third of its period: the waits are shares of a period, so each short stall renewed an excuse that was longer than the stall.

## Each change alone

These are from the simulator, with [the usual plant](head-start.md#method), and two seeds of 1.5 s. In `tremor` every CPU stops for up to 0.6 about once in 30 periods, and one for up to 3. About 360 and 60 of each count come from the plant's start.

| Gaps over 1.3, and over 1.5 | `tremor` | `noise` | Takeovers in `brownout` | Kept |
|---|---|---|---|---|
| Before | 967, 177 | 647, 114 | 0 | |
| No wait for a partner that is back | 917, 88 | 499, 110 | 2 | Unless both stalled |
| First frames wait for no lag and no own stall | 577, 71 | 531, 89 | 0 | The lag only. Without the other, hiccups and pauses broke the tests' limits on datagrams |
| A wait of 0.2 after its own stall | 948, 155 | 463, 110 | 0 | No |
| Claims wait for no lag | 1,015, 113 | 564, 147 | 0 | No. With 1% loss in hiccups a gap was 3.4 |
| Two echoes, and not three | 1,269, 256, and 76 misses | 489, 92 | 4 | No |
| A suspicion of 0.2 | 671, 40 | 506, 81 | 82, and 108 misses | No |

The simulator shows little of this, since its lanes are never heard while they are late. It has no knocks, and no page faults.

In real runs six settings took turns every half second, and disturbances came three times as often as usual. Each cell counts the tenths of a second with a gap over 1.5, and over 2, at 2 ms. **Each row is one run.**

| | Before | All waits short | And a grace of 0.15 on a calm lane | And none | A grace of 0.15, and both standbys send | The second 0.1 later |
|---|---|---|---|---|---|---|
| `noise` | 2, 0 | 5, 0 | 5, 1 | 5, 0 | 4, 1 | 4, 1 |
| `stalls` | 3, 0 | 4, 1 | 2, 0 | 3, 0 | 1, 0 | 2, 1 |
| `hiccups` | 25, 2 | 26, 5 | 25, 4 | 29, 5 | 26, 11 | 32, 21 |
| `brownout` | 6, 3 | 7, 3 | 9, 2 | 7, 1 | 12, 9 | 26, 20 |
| Claims in `hiccups` and `brownout` | 8, 49 | 39, 34 | 114, 36 | 57, 104 | 93, 175 | 114, 489 |
| `pause`: the mean of those tenths' gaps | 2.15 | 2.24 | 2.04 | 2.32 | 2.28 | 2.26 |

Short waits gain nothing under these profiles, and cost claims in `hiccups`. So the waits for trouble that is shared stay. [A second sender](second-sender.md#on-real-processes) discusses the last two columns.

## Wrong guesses

- **That the echo or the standby's own stall held the claims.** They seldom did.
- **That the kernel's scheduler locks a lane out after a long pass.** That machine throttles real-time threads, so lanes spin at an ordinary priority, and several long passes were interrupted just where the kernel updates a thread's share.
  But after 1 ms of work beside five spinners, a thread waited only 0.25 to 0.31 ms in the median, against 0.1 in real time. In real time it also lost 50 ms of each second.

## The result

`bench/rough_day.py` alternated ff768755 with 032d3cd8, which also has [the changes for storms](amplified-storms.md). Kills ran for 42 s with 7 kills, and each profile once for 9 s. No run had a wrong output.

| | Before | After |
|---|---|---|
| Longest gap at 2 ms | 3.42, 2.04, 2.04 | **1.53, 1.77, 1.65** |
| At 10 ms | 1.56, 2.30, 1.34 | 1.91, 1.40, 1.25 |
| At 100 ms | 1.07, 1.07, 1.05 | 1.07, 1.05, 1.05 |
| Trips | 25, 145, 27 | 0, 0, 0 |
| Unprovoked takeovers | 108, 264, 85 | 63, 143, 83 |
| Seconds stolen, and machine stops | 0.4, 0.4, 0.1, and none | 0.2, 0.2, 0.1, and one in the first |
| The largest host, in MB | 165, 172, 170 | 184, 188, 187 |
| `hiccups`: gap, trips and takeovers | 1.82, 0, 13 | **2.30, 15, 76** |
| `brownout` | 2.52, 53, 2 | 1.52, 0, 11 |
| `noise` | 1.98, 0, 388 | 1.97, 0, 415 |

Two periods held three times in a row, in runs of a third of the target's length. **The targets of 1.5 at 2 ms and 1.3 at 10 ms are missed.** `hiccups` is worse in this one pair, as the table of settings also hinted.

| Shorter periods, at 032d3cd8 | Longest gap | Trips | Machine stops |
|---|---|---|---|
| 1 ms on 12 hosts, 40 s and 10 kills | 2.11, 2.21, 1.78 | 15, 120, 0 | 6, 5, 1 |
| 500 µs, six controllers on three hosts with cores of their own, 24 s and 6 kills | 2.04, 2.66, 4.54 | 1, 25, 102 | None seen |

None of those misses was in a machine stop, and none is traced. The simulator holds 500 µs under kills with 1.81.

## What stands in the way

- **Lanes still stand still for one to three periods on a quiet machine, and why is not known.** The quietest traced run had 48 passes of over half a period at 2 ms, and 9 of over one. Their stacks were mostly at the end of a system call.
  So we suspect other threads, which an ordinary priority cannot keep off the CPU. The next step is the same drill where lanes may spin in real time.
- **Most gaps that were left in the trial had a second stall,** of the standby during its takeover. The third copy then claims a quarter of a period later, behind its own excuses.
- A lane that is given seats while it runs touches no memory for them in advance.

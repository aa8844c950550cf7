# Why a short stall became a long gap

## The problem

On a noisy machine, a run of 120 s at full size had a gap of 12.6 periods at 2 ms, 16,129 unprovoked takeovers and 60,964 trips.
The simulator's `noise`, `hiccups` and `stalls` gave no miss at all, so they lacked something. Real stops are uneven: they take some of the CPUs, at slightly different times, for different lengths.
`--disturb stops` does that, and with it stalls of two periods gave a gap of 6.7.

**The misses whose [floor](../docs/internals/checking.md#the-floor-of-a-gap) is under 1.5 are fewer, and far from zero.**

## Method

The plant was `--hosts 12 --controllers 2ms=80` on `--cpus 12`, which loads a CPU as the reference plant does. A trial build had a switch for each idea, and hosts a fifth slower.
*Long* stops are those of the profile, every 18 periods. *Short* ones last up to 0.9 to 1.8 periods, and come every 14. Each figure is the sum of three seeds of 2 s.
A change of any kind moves such a sum by up to a tenth, so **a smaller difference shows nothing**. `head-start.patch`, for ffe1c304, has the switches, and every idea that was not kept.

The simulator first had to keep a lane's CPU during a takeover, as a real lane does. Without that it made takeovers look worse than having none. It still has no knocks.

## What the traces showed

| Cause | Change | With long stops, all changes but this one |
|---|---|---|
| | None left out | 22,084 misses, longest gaps of 4.89, 4.64 and 6.37, 2,159 takeovers, 2,210 degraded scans |
| While the field stalled, each standby tested it eight times a period. The field came back to that pile, and stayed 3 ms behind | One repeated test at a time for a lane | Gaps of 5.39, 6.04 and 8.12 |
| Claims were repeated into the same backlog | They follow the rule for frames, after one repeat | 23,167 misses, in a first form that waited a whole period |
| After its own stall, a copy that held the frames waited for the others until 0.05 before the watchdog. Its next turn on the CPU came too late | It waits until 0.35 before. Only the second standby does so now: see below | 25,190 misses |
| After a long stall all work was spread out, as lost anyway. But a stall that begins just after a scan may last 2.4 periods before it costs the next | What can be in time goes at once | 23,505 misses |
| A scan that waited for inputs was due when the lane read them, which is after the pass had begun. It waited for another turn | It is due when they arrived | 22,930 misses |
| Standbys claimed 0.05 to 0.5 before the record of a primary that was back, and working off its backlog. The takeover then took about a period | The lane says at once that it is back | As many misses, but 2,796 takeovers and 3,204 degraded scans |

That trial had a `lead` of 0.7, and the ideas that failed. With no change at all it had 25,944 misses and gaps of 5.73, 6.89 and 12.44.

## The largest gain was not in the protocol

With those mended, the traces showed CPUs that were simply full. After a stall each has about half a period of scans, records and frames, whatever their order.
So what counts is how long a stall may be before it catches a scan that has not run. Half of each period was still idle on the wrong side, between the answers and the next scan.

| With short stops | Misses | Of those, avoidable | Takeovers |
|---|---|---|---|
| Before | 16,175 | 12,231 | 3,680 |
| The changes above | 13,770 | 10,259 | 2,829 |
| A `lead` of 0.7 alone | 10,532 | 6,413 | 3,418 |
| Both | 7,084 | 4,738 | 2,750 |
| The changes, and scans that start up to 0.2 before they are due | 7,385 | 4,231 | 2,186 |
| **The changes, and up to 0.3** | **6,553** | **4,202** | **1,901** |

A new default for `lead` would be a change of tuning, which needs a stop, and an old primary would take a new standby's frames for late. A head start needs neither: only the primary knows of it,
and the standbys' timers keep their times, which also spares takeovers.

With a head start in every scan, handovers found no time between two scans, and writes acted later than `lead` says. So a primary takes it only when nothing else is under way, and only for a minute after its lane has stalled.
With that minute forced on, 17,000 fresh histories had no failure.

It has a cost. Phases are planned for scans at their usual time, so an early round can hold up frames. Under kills alone, gaps over 1.1 periods rose from 1,849 to 4,335 of 900,000. Planning the phases for it gained nothing with stops, and was not tried there.

The finished build, with the unchanged profile for 3 s and three seeds. The primary still hurried its repeats here, and the figures were not taken again without that:

| | Longest gaps | Misses | Avoidable | Takeovers | Degraded scans |
|---|---|---|---|---|---|
| Before | 6.74, 5.35, 4.47 | 24,932 | 13,300 | 2,902 | 2,072 |
| After | 5.39, 4.78, 4.69 | 19,158 | 9,995 | 2,104 | 1,399 |
| After, with a simulated lane that keeps its CPU in a takeover | 5.21, 5.02, 4.33 | 18,564 | 9,155 | 1,873 | 1,220 |

`pause` is no better: its longest gap is 3.57, and was 3.59. At first the head start brought 38 takeovers there. A standby that held the next scan early no longer saw that its primary had shared the stall.

## At full size

These are real drills of 42 s with 7 kills, alternately, on a virtual machine with 32 cores of an AMD EPYC. The newer build still had the primary's hurried repeats, and lacked the mend for `pause`.

| | Before | After |
|---|---|---|
| Longest gap at 2 ms | 10.25, 2.51, 2.04 | 2.57, 2.27, 2.12 |
| At 10 ms | 1.59, 1.81, 1.89 | 1.33, 1.69, 1.63 |
| At 100 ms | 1.21, 1.22, 1.22 | 1.05, 1.06, 1.07 |
| Trips | 3,170, 22, 20 | 8, 40, 1 |
| Avoidable misses at 2 ms | 2,828, 22, 20 | 8, 40, 1 |
| Unprovoked takeovers | 996, 265, 375 | 145, 101, 209 |
| Machine stops | 24, 0, 5 | 0, 5, 1 |
| Overhead at 2 ms, in µs | 46.1, 42.3, 43.0 | 42.6, 44.6, 42.9 |

**The bound at 2 ms is missed in every run.** The first pair met different noise, so only the gain at 100 ms and that in takeovers are shown.
Each of the newer build's longest gaps had a floor of 1, and was a takeover whose claim came 2.6 to 3.4 ms after the outputs were due. The rest took 0.4 to 1.2 ms.
Which wait held those claims is not traced. The new one for a lane that is back is among the suspects.

## What failed, and wrong guesses

| Tried | Result |
|---|---|
| Voters abstain only after three silent scans. One trace had a change of roster cause a duel | 22,084 misses with it, and 21,884 without |
| No surveys, or no second standby, while a lane recovers | 22,084 against 21,245, and 23,023 against 22,084 |
| A primary always says that its scan waits for inputs; twice the wait before a claim with no echo | Within the noise |
| The second standby sends at once if a record is late | 3% fewer misses, within the noise |
| No probe by a standby when segments fall silent | 7% fewer, but a deaf primary then keeps its controllers |
| Yielding the CPU after the word of a stall | The lane then stalled again, said so, and yielded again, for 2.5 periods. Once only, it gained nothing |
| Waiting for a lane that is back, past the last moment for a claim | Not kept, since a host that stalls again at once would cost a trip |
| The primary too sends the frames 0.35 before the watchdog, after its own stall | After a pause of 1.3 periods the field got 650 datagrams for 590 over ten seeds, and once 1,053, which is past a test's limit. It should hurry only while the standby has not said that it is back |
| No spreading out at all | More gaps over 3 periods: 2,295 against 1,284 |

## What remains

- The test of that limit holds at its own phase. At others, a pause of 1.3 periods exceeds it, as it did before these changes.
- Stalls of 0.75 that come apart still trip a simulated plant in 2 histories of 30, where it was [all of five](bugs/kb26-bound-at-2-ms.md) in 0.5.0.
- A lane that takes over 14 controllers has three times its scans, and starves the other lane on its CPU.
- A takeover needs the field, so none can hide a stall of a primary and the field together. The floor does not allow for that, and counts such misses as avoidable.
- The floor takes a lane's own long pass for a stall, which flatters an overloaded plant.

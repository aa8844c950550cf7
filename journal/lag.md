# Trouble that all hosts share

## The problem

When all hosts worked at half speed for 30 ms, the reference plant tripped 5,000 to 21,000 couplers in 12 s with standbys, and next to none without. On a noisy machine,
hundreds of controllers went without a second standby for seconds, and a drill never began. We had blamed the cost of a scan, since a lane that is 40% busy has little left at half speed.

A log of every message on the 2 ms lanes of a plant of 12 hosts said otherwise. **The first slow spell of a run missed nothing.** What it did was this, for each 100 ms:

| | Usual | With the first spell | After it | With the third |
|---|---|---|---|---|
| Repeated frames, of 6,100 | 0 | 945 | 0 | 677 |
| Records, with repeats | 7,900 | 9,053 | 7,800 | 8,447 |
| Standbys dismissed | 0 | 9 | 35 | 12 |
| Calls to send | 3,850 | 4,301 | 4,900 to 7,900 | 6,385 |
| Claims | 0 | 0 | 0 | 20 |
| Periods missed | 0 | 0 | 0 | 28 |

1. Every timer was a fixed share of the period, and an exchange between slow lanes takes longer than those. So a third of all frames and records were sent twice, just when there was no time for it.
2. Each late acknowledgement was blamed on its seat. Four of those had a seat shunned for 2 s, and then for ever longer. Its copy moved to a spare host, which shares no datagram and no phase with the owner.
   So each spell left the plant dearer to run, and the next one found it weaker.
3. A shunned seat could not even fill a vacant place. Under noise every seat is shunned in the end.

## Options

| Option | Why, or why not |
|---|---|
| Longer fixed timers | They add to every real takeover. In the simulator, under random stalls, `suspicion` of 0.35, 0.6 and 0.85 gave 27, 27 and 39 trips |
| A round-trip estimate for each peer, as in TCP | A slow peer becomes its own excuse. With only that peer's acknowledgements as evidence, a lagging standby kept its place and inputs grew too old |
| Count the repeats that proved needless | The owner cannot tell: its repeat of a late frame arrives first, and so looks needed. Not built |
| **One figure for a lane, from what cannot be one peer's fault** | Chosen |

That figure is the *lag*. Its evidence is how long the lane itself took to get to a datagram or a timer, and how long the quicker of two members took to acknowledge. Both are known without reading a clock.
Of the last eight periods the worst two are left out, so one stall or one loss changes nothing. The lag is added to every wait that ends in a repeat or a claim, as far as a death just then leaves time for.
A lane that is late in most periods misses its deadlines anyway, and so has no such limit.

A member is now judged beside its sibling: it is unfit if it alone was late in 16 of the last 64 scans in which it was heard. A shunned seat may fill a vacant place once it has passed the trial. An owner that is shunned itself holds nobody's past against them.

## What each change gains

The plant of 12 hosts, one seed, 5 s with seven spells, one run each:

| | Trips | Claims | Calls to send after the spells, against 3,850 | All standbys back |
|---|---|---|---|---|
| Before | 99 | 48 | 5,700 to 7,600 | 1,272 ms |
| The lag alone, in its first form | 0 | 18 | 4,800 to 6,100 | 828 ms |
| And members judged side by side | 580, in real stalls of 2 to 5 ms | 50 | 3,850 to 4,300 | 61 ms |

In the simulator, 42 controllers on six hosts:

| | Without | With |
|---|---|---|
| The lag: datagrams at a third of the speed, against 5,760 | 9,207 to 9,692 | 7,515 to 7,825 |
| The lag: of ten deaths at half speed, those that trip | 4 | 1 |
| No limit in overload: claims in 100 periods at a sixth of the speed | 333 | 12 |
| A shunned owner trusts all: share of the time with two standbys, on three hosts that each lose a tenth of their time | 55% | Over 75% |

[The manual](../docs/performance.md) has the reference plant.

### Under stalls of single CPUs

A second program took 2% of each CPU's time, in bursts of 0.3 to 10 ms. The log then showed that most misses followed *two* stalls within about 10 ms. The host that had stalled first was well again, but still on trial,
so the second stall found one standby. And the lag, left over from the first, had been added to waits that already ran to the last moment. Trips in 6.5 s, for three seeds:

| | Trips |
|---|---|
| As above | 1,632, 2,336, 885 |
| The lag delays only the earliest moment of a claim | 1,322, 2,093, 431 |
| And a trial's greetings follow each other five times as fast | 863, 2,046, 647 |
| And two periods are left out of the lag, not one | 1,048, 1,623, 272 |

Other work on the machine moved these by as much as the changes did. In the simulator, over 160,000 periods of such stalls on six hosts, the faster trial cut degraded outputs from 19,840 to 15,212, and the last change cut trips from 102 to 62.

### A partner that is heard

What was left in slow spells were claims against an owner that was working off its backlog, and sending other controllers' records meanwhile. Such a claim took 1.5 to 2 ms, and fenced a record that came a moment later.
In the simulator, over 240 spells at under a third of the speed, with short stalls in them:

| The grace for a lane that is heard | Trips | Claims |
|---|---|---|
| A fifth of a period | 268 | 694 |
| And four times the lag | 253 | 517 |
| And half the lead, since the lag takes three periods to show | 144 | 322 |

### A field that is late for all

A log of the lanes in a noisy run showed a gap of 7 periods in which no lane had stood still. The field had, for a moment, and then got four to five times its usual datagrams for 5 ms:
three repeats of each frame, a member's probe that draws two answers, and tests. That is just over what six CPUs can take, so the field stayed late, and drew more.
The lag does not see this, since hosts are prompt. The allowance does not stop it, since 30 lanes have saved up some 17,000 datagrams.

Real-time threads then stopped all of the field's CPUs 12 times in 4 s, for 1 to 2.5 ms. The reference load, one seed, one run for each figure:

| | Trips | Misses | Longest gap, in periods | After the stops of 1.5 ms |
|---|---|---|---|---|
| Before | 4,864, 4,182 | 19,377, 17,260 | 7.11, 6.06 | 2.3 to 6.1 |
| No repeats or probes at all, as the floor | 700 | 12,121 | 4.06 | 2.0 to 2.1 |
| A reserve of 16 datagrams | 1,234 | 10,310 | 4.07 | 2.1 |
| **`FieldPace`** | 2,229, 2,162 | 14,582, 13,959 | 5.07, 5.06 | 2.1 to 4.0 |

A reserve of 16 would not cover one dead standby's frames and a probe. With stops of 1.5 to 3.5 ms, a reserve of 128 gained nothing and one of 48 a tenth of the trips.
`FieldPace` has two rules, which were not measured apart. While a lane hears no segment, one controller repeats for all. And once answers show that repeats were needless, frames get one repeat and no probe.
Neither changes a lane with one controller. In the simulator, a field that is 0.75 of a period late draws 3.7 times the usual datagrams, where it drew 5.9. The same 24,000 fresh histories were run before and after, and the twelve families that we compared had no failure in either.

This halves the trips and turns no miss into a hold: after a stop of 1.5 ms the inputs are too old even at the floor. The rest would need an answer to say how long its frame had waited, which is a change to every coupler.

## What failed

| Tried | Result |
|---|---|
| A lag that fades by a tenth of a period in each period | It was gone between two observations, and repeats fell by only a fifth |
| No trial for a seat that is not yet shunned | Under random stalls, six hosts had two standbys 99% of the time where they had 80%. But a quarter of all grey hosts came back as a member, so the trial stays |
| Holding planned moves until there is no lag | A host that has too many primaries would never be rid of them. Not kept |
| Timing the field's echo by its arrival, and waiting two echoes, not three | Most late claims had waited for an echo. But real runs could not tell these apart, the simulator had 80 and 68 trips against 62, and overloaded hosts claimed again |
| A test at half speed in the simulator | It passed without the lag too. A simulated lane has a CPU to itself, and needs 0.4 of its speed to show what half does to a real one |

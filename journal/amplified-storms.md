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

## What failed

| Tried | Result |
|---|---|
| No claim in a storm until three periods have passed | It wins where all stalls are short and dense, with 14,799 trips for 19,181 in one seed. Where some are long it has two to three times the trips. A lane cannot know which kind it is waiting out |
| Putting off only the claims that are too late for the watchdog | The table has one of five settings. None was better overall |
| A primary that waits two periods for its members, and one that votes no silent member out | Worse in eight columns of ten |
| Keeping a silent learner for longer, and asking at once after a takeover | No gain |

[`amplified-storms.patch`](amplified-storms.patch) has the simulator's counts and bursts. `vplc simulate --disturb busy` has the third column's.

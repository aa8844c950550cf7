# Scanning before the outputs are due

## The problem

Every run of two minutes at the reference load had tripped. Once drills [grouped their misses](stalls.md#what-it-did-not-cure), nearly all
fell in a few moments at which many CPUs stopped together for one or two milliseconds. A takeover cannot hide those, since both copies stand still.

The outputs left at the end of a chain: wake up, scan, record, apply, send. That took a tenth of a period, and the rest of the period was idle.
So a stall anywhere in the chain went straight into the gap, and a takeover began with the outputs already 0.35 of a period late. We had spent
our effort on making the chain shorter and on [when to give up on it](suspicion.md). The idle time was on the wrong side of it.

## The idea

Run the chain half a period early, and let the standby hold the frames until they are due. We had not tried it because it seemed to
cost half a period of input age, which has its own limit. It costs none. A coupler samples its inputs when it answers a frame, so they were already
a period old at the next frame. They used to wait before the scan, and now they wait after it.

- A host that dies before the scan is missed 0.35 into the period. The new owner has claimed and scanned at about the time that the outputs are due.
- An owner that dies after the scan costs nothing, since the standby has the frames.
- A standby that dies while it holds them is missed a fifth of a period late, and the owner sends them. That is the new worst case of a kill: 1.2 periods.

No message changed. A held frame is a delayed frame, which the model has always allowed.

## Measurements

Full reference load, with one kill for each 6 s. [Performance](../docs/performance.md) has the long runs.

| | Longest gap at 2, 10 and 100 ms, in periods | Trips |
|---|---|---|
| Before, 120 s | 2.13, 1.41, 1.39 | 41 |
| With the lead, 12 s | 1.25, 1.20, 1.24 | 0 |

Those differ in length, and long runs follow the machine's noise. So we made the noise: real-time threads that stopped a share of the CPUs, every 150 ms for 6 s.

| Stall | No lead | Half a period |
|---|---|---|
| 80% of the CPUs, for 0.6 to 1.5 ms | Gap 1.95, input age 2.63 | Gap 1.79, input age 2.06 |
| 50%, for 1 to 2.5 ms | 2,685 trips | 1,043 trips |
| 30%, for 1.5 to 4 ms | Not run | 5,279 trips. In three quarters of the misses, neither copy was running |

A stall that covers the moment of sending still delays the outputs, and one that is longer than a period still trips them.

## What it costs

- A client's write, and a timer's edge, reach the couplers half a period later. `lead = 0` gives the old timing.
- A standby wakes twice for each scan.
- The frames' flag shows a 100 ms controller as degraded for a whole period after a kill, about 103 ms where it was 69. The hosts have it protected after 24 to 32 ms.

## What went wrong

The simulator found each of these before a real run did.

| Mistake | Symptom | Rule |
|---|---|---|
| The next scan did not wait for late answers | Its inputs were a period older | It waits, for as long as its own outputs can be on time |
| It waited until the outputs were due | No time was left to repeat a lost record | The wait ends a scan's length and a little more before that |
| Only the standby was told of the wait | The heir took the owner for dead, and a start never settled | Every rival is told |
| A deaf owner claimed while its standby held the frames | Its claim fenced them, for a gap of 2.00 | A standby that sees its acknowledgement go unheard sends at once |
| The notice of a wait replaced a request to probe | The owner did not learn that it was deaf to the field, and its inputs aged | The notice repeats the request |
| A new standby was paired while the outputs were held | They waited for it too, with nobody else to send them | Pairing waits until they are out |

An independent review then swept each fault over every phase of a period, with a scan that takes a quarter of it. It found no wrong value, and four
more ways past two periods. With no lead, these cases gave about 1.6.

| One fault | Gap | After the fix |
|---|---|---|
| An owner with two rivals dies while it holds the frames, which only it might send | 2.12 | 1.37 |
| With `by_primary`, the owner dies in a new standby's first scan, before that has heard any segment | 2.12 | 1.37 |
| An owner goes deaf after the acknowledgement, scans, and then fences that scan | 2.39 | 1.62 |
| An owner of release 0.2.0 dismisses a standby that holds frames, and dies | 2.16 | 1.60 |

In that sweep the lead is still worse in some cases. A field that always answers 0.7 of a period late misses deadlines, where it took 0.8. If both copies stall for 0.8, the
input age is exceeded in 6 phases of 50, where it was 3. A deaf `by_primary` owner costs 1.62 periods, where it cost 1.41.

On separate machines, one case tripped couplers that the old timing would have spared. A primary's link slowed to most of a period for a round trip. It missed an acknowledgement and claimed,
which fenced the frames that its standby still held, and its own claim was then too slow. That is not fixed. [Scale](../docs/scale.md) has runs with and without the lead.

## Not built

- A shorter patience when the outputs are nearly due. It would bring back the needless takeovers of an [early suspicion](suspicion.md).
- Pairing while the outputs are held, which would clear the flag a period sooner.
- Both copies sending every frame. That would hide a standby's stall as well, and doubles the field's load, which is the scarcest part of this machine.

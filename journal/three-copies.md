# Three copies

## The problem

With one standby, every stall spent it. Ten short stalls a second left 4,000 scans in a million degraded. A death while the partner was
stalled stopped the line until an operator came: `rough-day overlap` lost 4 to 11 controllers a run. No timer mends that, since the only
copy with the released scans is dead.

[The model](three-copies-model.md) has the rules that broke safety, and [the attack](three-copies-proof.md) what the simulator found. This is why the design is what it is.

## When a scan is released

| Option | A stall of one standby | A takeover needs | |
|---|---|---|---|
| Both hold it, as in a move of 0.3.0 | Delays outputs, and causes a claim. Twice the exposure | A majority of voters | Rejected |
| Either holds it | Costs nothing | Proof that the claimant has every released scan | Chosen |

Proof comes two ways, and both are kept since each covers the other's gap. The sibling's *pledge* needs a live sibling. The word of *every voter* needs no dead
coupler. With the pledge alone, a stall and a death would still stop the line. With unanimity alone, one dead cabinet would.

## Who decides a takeover

Both were built. `two-decide.patch` is the second, as a prototype: it has the quick path only, and none of the five rules that the model says it needs. It fails in storms.

| Simulated, 40 seeds a cell | Voters decide | The two members decide |
|---|---|---|
| From claim to new owner | 145 to 158 µs | 74 to 100 µs |
| Longest gap through a kill, in periods | 1.19 | 1.19 |
| A stall and a kill: went on | 100% | 85 to 100% |
| The same: no trip | 100% | 42.5 to 100% |

We expected the saved rounds to show in the gap. They do not, since both fit within the lead. And an owner whose two members are both silent can no
longer go on. So the voters decide. The members' way would gain on a lane with so many segments that two rounds do not fit in the lead.

## Getting rid of a silent member

| Option | Why, or why not |
|---|---|
| Keep it | It is no harm to deadlines, but the group cannot take a replacement: it might wake, and pledge for a sibling that is behind |
| Exclude it within the epoch, by telling the other member | The silent one can still rescue with every voter. Voters would need to know versions of the group, which changes the couplers' wire |
| The owner claims, and names the other member its heir (chosen) | No new rule. It costs two rounds between two scans, and degrades nothing |

It waits 10 ms first, since most stalls are shorter, and a member that returns catches up from records.

A swap of roles first dismisses the third copy, for the same reason: it could win the voters without knowing of the swap. That leaves one standby for a few round trips.

## Filling a vacancy

At first a seat that had been late had to keep pace for 20 scans, as one that replaces a working standby does. Every stalled seat has been late. So at 100 ms a place stayed
vacant for 2 s, and the next stall found one standby. Now the owner greets it every millisecond at most and counts prompt answers, and takes whichever copy is at hand.

| `rough-day stalls`, a small plant, one run each | Degraded per million, before | After |
|---|---|---|
| `--stretch 2` | 164 | 0 |
| True periods | 1,533 | 62 |

At `--stretch 2` the longest time back to two standbys fell from 412 ms to 48. That rule then hung a rolling upgrade: the copy at hand was of 0.3.0, could never join,
and kept a better seat from being tried. Only the test with the real old program saw it.

## Living beside 0.3.0

An old member would take over with a majority, though it may lack a released scan. So an owner must know who understands siblings, and no message had a spare field.
A life is a random number, and 0.3.0 always draws it odd. Ours are even. No format changed, and beside an old host a controller keeps to one standby.

## What failed

| First version | What went wrong | Now |
|---|---|---|
| A claimant names its sibling as heir | The sibling was a scan behind or ahead, the winner died, and nobody could rescue | A member that is ahead passes the record on. One that still differs is not named |
| A claimant ignores its old owner | A stall that ended in mid-claim left the sibling a scan ahead, and a scan degraded | It adopts that record, and claims again |
| Any seat may be the witness | With all couplers off, one death took the only voter and a rival | The second member is dismissed first |
| A confirmation that a copy gave up goes to all its rivals | Two sealed owners | Others get it marked as hearsay |
| Hearsay is refused by a copy with one rival | Stuck for good in 4 storms of 12,000 | A former owner asks the asker, and then the new life. Two shorter forms of this were unsafe |
| A handover waits for the third copy to give up | If that was dead and the owner cut from the field, the line stopped | The owner yields, and the better member claims |
| Any level learner may be the second member | A frozen owner could wake, read an old acknowledgement, and pair a life that began after its epoch had ended | The first member must answer once more, which takes a round trip |
| The first member is the one that answers promptly | On separate machines, one that was cut from the field kept the duty, and every frame was a repeat | A scan whose frames all needed repeating counts as late. It is a strike only if there is a spare, or the place stayed vacant for 2 s |
| All of a fill goes at 4 to 8% of the link | At 1 Gbit/s, five of the reference plant's busiest controllers never got a second standby. One standby had hidden that, by pairing before the first scan | What changed during a fill goes at the pace of records, behind them |
| Every late scan is a strike | One outage shunned a seat for minutes. With one strike for each outage, noise still shunned every seat, and a second standby stayed out for 23 s | [A member is judged beside its sibling](lag.md) |

## What is left

[The rarest failures](rare-failures.md) has more.

- Between sealing an epoch and pairing a learner, an owner with no member is the only copy that may go on. That is one round trip, and a death in it loses the controller.
  Naming the learner as heir in the seal would close it, but a learner has no base to rescue from.
- The owner stops between its two records, and the first member dies before it sends the frames. The second then waits two periods. Claiming sooner would fence a
  healthy owner whenever only that member's link is bad.

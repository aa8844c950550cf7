# The rarest failures

## The problem

Of 1,176,000 simulated histories, some 30 missed their family's demands. None had a wrong value. We traced them, and mended a kind where the mend was small and needed no new rule for voting.
So the model is unchanged: each mend only changes when a copy acts, or how a record is cut into datagrams. Each has a script in `tests/sim/group_test.cpp` that fails without it, unless the table says otherwise.

## Mended

| Seen as | Cause | Mend | Passed over |
|---|---|---|---|
| `resume` needed with no copy destroyed (`storm` 90044223) | An owner paired a learner and froze for 27 s. The learner dropped its copy after 10 s, and its life was one that may not confirm that. With every coupler rebooted, only its word could settle the claim | Such a learner keeps its copy. That costs one idle image on a spare seat | A confirmation marked as unasked: a new message, and a new rule to model |
| A dead member was never voted out (`deploy` 90052166 and five more) | The owner votes between scans, once every segment has applied the frame. A segment with only a removed or rebooted coupler never does, and the roster could not change until the vote | It waits for answers, not for applied frames | Changing the roster on one member's word |
| One death degraded a scan (`single` 90009957), or a stall and a death lost the controller (`overlap` 80026558) | The owner stopped between its two records. Only a record of one datagram was passed on, so the new owner had to name the old one as heir, seal and pair | Any record is passed on, last fragment first. The first member keeps it by swapping two buffers | Encoding it again on demand: the sibling's fragments from the owner would be no use |
| One death degraded a scan for 8 ms after a record of 64 KB | The second member missed the end of it, and was filled at 8% of the link | A member is filled at the pace of records | |
| A member discarded its copy. No family showed this | A record is a difference and a fill has whole lines. With the same scans and as many fragments, the receiver mixed the two | A fill of one scan is that scan's record | A mark in the Sync, which has no spare field |
| Degraded for good (`upheaval` 93000838) | A stale claimant kept outbidding the owner at a coupler outside its roster. The owner's claims did not go there, and came too often to let it admit that coupler | An owner passes over a segment where it has no voter | |
| Old inputs after a short deafness (`crowd` 90007059) | The owner heard again halfway through the answers to its last repeat | One more repeat then | |
| A program ran on for 17 scans without a coupler that it must wait for (`vital` 97001281) | An answer that the owner read after a stall was too old to use, but still ended the segment's silence | For that wait, only an answer that a scan could use ends it | |
| Claims at the onset of a slow spell, in 2 of 24 seeds of `tests/sim/lag_test.cpp` | Second members sent frames for owners that were only slow, and that held up their own lanes' records | Not if the owner's lane has been heard since it would have repeated them. Then 0 of 48 | |

## Wrong guesses

- We took the dead member that stayed for a lack of voters, and sketched a rule for changing the roster without it. In the three histories that we traced, the vote was never called.
- We took `overlap` 80026558 for the window between seal and pairing. It was, but only because the sibling lacked a record of two datagrams.

## Left

| What | Why |
|---|---|
| A death between sealing an epoch and pairing a learner loses the controller | The owner has no member by then, so it is a second fault, within one round trip. Pairing first would make the heir and the learner rivals that know nothing of each other, which every rule for giving up assumes away |
| A member dies just as most voters go off, before they abstain | The owner can neither vote it out nor change the roster, until they return. One member's word and a voter of both rosters might do, but that is a new rule of safety, for two faults at once |
| The first member or the owner dies while the second still lacks 64 KB, at 1 Gbit/s and 2 ms (`single` 90001212) | Two such records do not fit in a period at the share that records get. The scan is flagged, since waiting would miss its deadline |
| The same with a change of roster, which both members must hold (`crowd` 90068260) | A stall of half a period then trips. The link has no time to spare |
| With `lead = 0` and a dozen segments, an owner that wakes within a claim degrades a scan (`crowd` 90008273), and one that was deaf can use old inputs (90032180) | Both are the last 100 µs of a period that has no reserve |
| A lossy host becomes second member again, in 4 `grey` histories of 20,000 | Its takeovers had the healthy owner shunned, and a shunned owner tries nobody out. [That rule](lag.md) keeps two standbys under noise, which is far commoner |

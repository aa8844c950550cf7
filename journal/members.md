# A primary changes its members, one at a time

## The problem

A running controller kept the number of seats that it was born with, and an empty seat counted as a dead one. On release 0.7.0, with real processes:

| Tried | Result |
|---|---|
| Swap one name in `hosts` | Refused. It took six commands, a stop and `--accept-loss` |
| Shrink from five hosts to four | Refused while controllers ran |
| Grow from 3 hosts to 12, and kill two | One controller of six had no primary, beside ten idle hosts |

Healing needs the same change, with no operator and no etcd. [Membership](../docs/internals/membership.md) has the rules that were built.

## Options

Only the last of each group was built, so these are reasons and not measurements.

| Who orders the changes | Verdict |
|---|---|
| The revisions, as before | Rejected. Healing would end with the second dead member of etcd, and the deploy has to infer from outside what the disks hold |
| Paxos among the seats | Rejected. Its promises would lie on disks, of which any one may go back. It also adds a second leader beside the one that the couplers elect |
| **The scans** | Chosen. A secure scan is never lost within a run, so the order costs nothing |

| Where the members are replicated | Verdict |
|---|---|
| A digest in the ledger, and the list sent ahead like a program | Rejected. It needs a step more, and a rule for a standby that lacks the list |
| **The upper halves of the eight counts of strikes** | Chosen. The ledger's layout is frozen, and had six spare bytes where 34 were needed. Release 0.7.0 leaves those halves zero |

| What names a member | Verdict |
|---|---|
| Its seat number | Rejected. A plant that runs from files, or has lost its revisions, numbers its seats afresh, and would never start again |
| **Its host, within a founding** | Chosen. Other founders make a stored membership void, so every old way out of a lost archive still works |

| When the first membership is stored | Verdict |
|---|---|
| At each controller's first scan | Rejected. Every plant would pay a round of syncs, and a deploy could add no seat to a controller that had not run since the commit |
| **At its first change** | Chosen. Until then the layout's counted seats serve. A plant that never changes its hosts runs exactly as before |

| How a host is replaced | Verdict |
|---|---|
| One joint step from old to new | Rejected. With stock devices, a primary that leaves and a standby that comes are half of neither set, so a witness's death would end the lease |
| **One host in, then one out** | Chosen. One set holds the other, and copies are only on the smaller |

Raft does without joint steps when one server changes. That is not enough here: a primary needs only *half* of the seats to rule out a resume, and half of two does not meet every majority of three.

A step needs only half of the old set, not a majority. Half meets every start, and two halves cannot both go on, since only one has secure scans. A majority would have ended the replacement of one dead host of two, which 0.7.0 allowed.

Stock devices get four seats and not six. A lease needs half of the seats in every scan. Of four, the primary and either its standby or a witness will do.

## What the model found

`spec/members` holds in 137,000 states for three seats of four hosts, in 160,000 for one to three seats, and in 4.9 million for four of five. It breaks with each of three rules taken out.

Two rules that were thought to be needed broke nothing. When one host changes, a majority of the new set always includes half of the old. And within one run, a start would need only the new set's majority.
Both stay. The model has one run, and a step that an earlier run left unfinished on one disk can meet a primary that counts by the old set.

## Evidence

In the simulator, 1,500 seeds each had one crash, freeze or cut at a random step of a move, and 1,500 more a death under stock devices. None missed a deadline or lost a write. Moves with no fault had no claim and no flagged output.

`bench/renewal.py` ran once for each row, on three CPUs of a busy machine, before the last fix below. No run had a trip, a miss, a wrong output or a lost write.

| Load | Hosts | Kills | Scans checked | Longest gap, in periods |
|---|---|---|---|---|
| 12 controllers with couplers, at 40 and 100 ms | 3, 12, each replaced, 3 | 25 | 17,440 | 1.75 |
| 6 with Modbus devices, at 100 ms | 3, 6, each replaced, 3 | 9 | All | 1.97 |
| 44 with links, at 100 ms | 3, 8, each replaced, 3 | Not noted | 34,685 | 1.30 |

It changes no period, and nothing was tried below 10 ms or at full size.

### On b8d111b5

All of these ran on four CPUs of a machine that was busy with compilers. Each run of `bench/renewal.py` grew from 3 hosts to 12, replaced each, changed all periods ten times, and shrank to 3. Every scan was checked.

| Load | Seed | Kills | Confirmed writes | Scans | Longest gap, in periods | Trips, misses, lost writes and new runs |
|---|--:|--:|--:|--:|--:|--:|
| 12 controllers with couplers, from 20 to 250 ms | 406 | 30 | 409 | 25,640 | 1.09 | 0 |
| The same | 375 | 36 | 427 | 24,310 | 1.24 | 0 |
| The same | 409 | 25 | 402 | 23,511 | 1.09 | 0 |
| 6 with Modbus devices, from 50 to 250 ms | 575 | 26 | 265 | 5,470 | 1.96 | 0 |
| 12 with links, from 50 to 250 ms | 582 | 32 | 352 | 15,837 | 1.25 | 0 |

- **One earlier run with Modbus devices failed,** after 9 kills. The script had lengthened periods and left the devices' `watchdog`, so its deploy was rightly refused. It now scales both.
- In the run with links, one deploy was refused because a host that had just been drained was "in service". It passed when it was given again. That was not traced.
- The eight scripts that had shown the first problems passed, here and on an earlier build. They move, grow, shrink and heal a plant, change a period, and start beside a missing host.

The [outside check](outside-check-0.8.0.md)'s run `healing` passed six times of six after [the fix for a death during a move](healing.md#a-death-during-a-move), with 55 faults and 9,569 confirmed writes.
Seeds 6664985 and 16370884, which had stalled, ran on 2aec1109 and on b8d111b5, and seeds 2512116 and 52107 on the second. A seed does not fix the moment of a death, so the simulator's sweep is the better evidence.
The first two runs shared their CPUs with a sweep of the simulator, and had soft findings: MQTT devices died needlessly 12 times, and the history had three trips that no coupler made, 0.3 s into a cut of two hosts. In three runs a status took about 2 s. None of those was traced.

### On the release

Three renewals of the default load on d9bf515d, and three on 20de80ff, had no trip, stop or lost write. Their seeds were 827 (37 kills), 568 (33 kills), 134 (30 kills), 667 (32 kills), 864 (30 kills), 801 (32 kills). The eight scripts passed on both.

## What is argued and not checked

- An heir is named by its number. A former host that is cut off with a deposed primary goes on scanning, and could pass for the heir once a newcomer has its number and is the heir. It drops its copy at the first report that it gets, and numbers are used again only when all eight have been. The simulator has since shown [what stops it](bugs/former-host-could-pass-for-the-heir.md).
- A stamp is an epoch and a cycle, so a later run outranks what an earlier one left behind. The simulator cuts the power at random steps, and the model does not have that.

## What went wrong

- The founding was first sent as a number. The codec refuses numbers that large, so about half of all plants could not read a membership, by the names of their hosts. It is a digest now.
- The floor was thought to replace `reseated_in`. But with one host of two replaced, the last member's disk alone has the floor. Five existing tests put that disk back, and it resumed unforced. So the revision's mark stays.
- A closed standby was dismissed before the newcomer had been asked for a copy, since the search for a better seat had long been under way. That left one standby for up to 100 ms in 18 moves of 100. With `on_standby_loss = "stop"`, one cut in 1,000 seeds then tripped the couplers. The search now begins anew when the open seats change.
- One simulated clean stop in 375 during a move did not end cleanly, for a controller with no couplers. A learner's host had exited, was paired afterwards, and the witnesses that could vote it out had exited too. A real host departs first, which the simulator's stop leaves out. It is [open](bugs/stop-during-a-move-may-not-end.md).
- A revision has two stored forms, and the first attempt added the founding to only one.

## What stays

A plant at level 0.7 still needs fixed seats and the stopped relocation. So `Planner::under_fixed_seats`, `Transaction::vacate_seats` and their objections can go only with the next release. Moves stay for a controller that is added again on other hosts.

# Healing

## The problem

On 0.7.0, with twelve hosts and five primaries killed in turn, a controller with couplers was degraded at the fifth death, beside seven idle hosts. One that witnesses decide had no primary.
Removing each dead host by a deploy kept both protected, five times of five. So only the operator was missing. But a deploy needs etcd, and the servers that die are also its members.

[Members](members.md) made any layout safe. What was left was to choose layouts, and to tell everybody.

## Where a new layout is kept

| Option | Judgement |
|---|---|
| Hosts record a revision | Fields, backups and the checker would follow for free. But two dead members of etcd end it, each change makes every host read the whole plant, and rollbacks and the rule of the two newest revisions need exceptions |
| A revision if etcd is up, and gossip otherwise | Two mechanisms, of which the one for bad days is seldom run |
| In the controller's ledger | Its members have it already. A newcomer, a link's receiver and a command would still have to be told, which is all the work |
| **Amendments that hosts copy** | Chosen. One route, one file, and one function that lays them over a plant |

None of the others was built.

## When a deploy outranks an amendment

The first idea was that an amendment holds for one revision's number. But a hold, a commit and `deploy --stopped` record revisions without knowing the amendments, and would have put controllers back on dead hosts.
A digest of the placement fails for `deploy --stopped` that removes the dead host: the new layout lacks the stand-ins, which may have the only state.
A plain counter fails the other way: a primary may die with an amendment that nobody has heard, which weeks later undoes a deploy's move.
`seated_in` answers all three. It changes only when a deploy that has asked the hosts changes that controller's seats.

## Hosts that come back

The first policy forgot a host once its seat was gone. In a plant of four, a reboot of over a minute would then have left that server as the last spare of every controller, where 0.7.0 gives it its primaries back.
So an amendment remembers each rank's own host. That one rule also undoes the narrowing after a rack's outage. A rule for racks remains for the case that other hosts of the rack return.

## Seats that nobody can take

With twelve hosts down to three there is no successor for the last three deaths. Three of six is no majority, so a dead seat is given up. Three are kept, since two would outlive no further death either.

## Room

A host of a large plant knows only its own controllers, so each states its own load. All primaries that lose a host decide in the same second, and would all choose the idlest one. Hence the turn.
Refusal by the newcomer was the alternative. It needs a way back to the primary, and races with the admission.

## A death during a move

The outside check found that [healing stalled](bugs/healing-stalls-while-a-seat-goes-back.md) if a host died while a seat went back. The simulator had 1,500 seeds of a death at a random step, and none failed.
They all started the dead host again within a second, and the model had only promises of safety. So nothing asked whether a step ends while a host stays dead.

The first guess, that the move waited for the dead host's disk, was wrong. The step had been stored. It waited for the leaving host to give up a vote that it had just been given back.
A sweep of the death over each host and step then failed for stock devices at one step of about six, as on real processes. With no healing and a second death, it failed at most steps, and for four kinds of controller.

| Option | Judgement |
|---|---|
| A leaving seat never votes | The move always ends. But a move back would then drop to one witness on purpose whenever another host is down, as for maintenance |
| The silent member goes in its place | It needs a timer to tell a stall from a death. It also fails where the silent disk is one of two that have a write, since no host may go then |
| Healing calls the move off, or acts within a step | It leaves out deploys, named hosts and drained ones, and waits for `heal_after` |
| **The leaving seat stays in place of the silent one** | Chosen. It already did so as a voter. Now its step is taken back for that, and it is also the standby of last resort |

Only the last was built. It changes no count and no message, since a closed seat is a full member until its step begins.
The cost is that such a move shows `seats_changing` until the dead host is healed or back. The controller is protected meanwhile.

With 24 seeds for each host, step and kind, no case failed.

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

# Two standbys for stock devices

## The problem

A controller with stock devices had one standby, a witness and a spare seat. A plant of 3,000 adapters had 6,300 to 9,200 takeovers with no fault in 42 s.
In a traced plant of 120, 549 of 969 claims were by a primary whose only standby was about 1 ms late. And a death took a claim and a fill from every controller that had any copy on that host.

## Is the lease still safe?

Its rules did not change, but their premise had to be shown: whoever wins holds every secure scan, though one of two standbys may lag.
`spec/lease` and `spec/fence` took that for granted. With `TRIO` they now share `winners.pml`, which derives it from the rules for a secure scan, a pledge and a rescue.

| Search | Result |
|---|---|
| The lease with two scans and one win, slipping clocks and a tick on the wire | Holds in 8.0 million states |
| With two wins and exact clocks | Holds in 0.8 million |
| The fence with three scans, and one win or two | Holds in 6.3 and 24.5 million |
| A lease once one standby holds the scan, which is enough for a coupler's frames | An output goes back, in both models |
| A win with no pledge, or a rescue by a standby that lacks the witness's scan | An output goes back |

The first search of the fence with two wins failed by a flaw of the model: a copy that had been paired went on scanning as a deposed primary.
The votes themselves were modelled already, with three copies and one voter or three (`group`, `group-quorum`, `no-secure-for-all`).
Every simulated history with stock devices now runs a second time on four hosts, as `sim.WithTwoStandbys.*`.

## Who votes

The obstacle was racks. Three copies in three racks leave the witness beside a copy, and that rack's loss then stops the line, which it did not with one standby.

| Option | Why, or why not |
|---|---|
| One standby unless there are four racks, as for a controller with no I/O | Most plants have three, the reference plant too |
| A fifth seat as a spare | A lease needs half of the seats, so three. After a death one late host would again stop it |
| Three witnesses always | Any rack may die, but a scan has ten datagrams for six. A rescue needs every voter, so the primary's death beside a late standby waits for that one |
| **One witness in a rack of its own, with both standbys in one** | Chosen. Each rack's loss leaves a copy that has every scan, and the voter or all copies |
| Three witnesses where named hosts or healing leave the witness beside a copy | Chosen for those |

The fourth seat stays the witness when a copy dies, so a death causes no fill. The controller has one standby until the host is back or healed.
Two hosts that die at once stop it in three pairs of six, as before: now those with the witness.

## Seats must not depend on the rules

The first version placed every such controller anew under the rules of 0.9. A roll from 0.8.0 on four hosts then showed the flaw: a command reads the file of a plant with no revision by the newest rules, so it counted on other seats and standbys than the hosts had.
Now a controller with no `standbys` key has the seats that 0.8.0 gave it, and its spare gets the copy. A deploy ranks them so that the witness has a rack of its own. Only a stated `standbys = 2`, which no earlier rules accept, chooses other seats, and `vplc generate` writes it.

## What assumed one standby

- Only the first standby could get the controller for reaching more devices. Now either can. Taking whichever answered first often cost a second move, to the better ranked one, so the second waits a fifth of a period.
- A host's turn to be patched, and a drill, waited for two standbys on three serving hosts.
- The model of costs gave the witness a copy after a death.
- `Parting`, `Handover` and late edges needed nothing: they speak to all seats, and a swap first narrows the group to two copies.

## A dead tie-breaker

A claim with no live voter wins only by a dismissal, after three more periods, and meanwhile fences a partner that had only stalled. [That tripped devices](bugs/stall-after-the-tie-breakers-death.md).
A copy now waits up to 4.5 periods for a word from its own witness. A stall of up to 2.5 periods then costs at most 4, in 144 histories.
The price is one test datagram for each controller whose record is late, where one for the lane did.

## What it gains

Each row is 600 simulated stalls at 2 ms, on four hosts. Claims by a standby are stalls of the primary itself, which no number of standbys hides.

| Stalls | Claims by a standby, with one and with two | A primary goes on alone, with one and with two |
|---|---|---|
| One host, for 0.2 to 1 period | 36, 35 | 29, **0** |
| One host, for 0.5 to 2.5 | 108, 109 | 128, **10** |
| One host, for 2 to 8 | 136, 139 | 154, **6**, and 101 regroups |
| All four, each for 0.2 to 2 | 78, 115 | 80, **20** |

So it removes about half of the claims, and nearly all degraded scans. When all hosts stall, a second standby is one more that may wake before the primary.
In two pairs of real drills of 120 adapters at 10 and 100 ms, with four kills each, primaries went on alone 7 and 9 times with one standby, and never with two.

**Tried and left out:** half a period more of grace while the primary's lane is heard, since adapters' outputs are not due before then. Three pairs of runs on three overloaded CPUs showed no difference, so it needs a full plant to judge.

## Cost

A scan has six datagrams for four, and a third copy takes memory and a disk's writes.

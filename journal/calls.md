# A call means one thing, and happens once

Up to 0.4.0 a change was offered to the next host every 50 ms, on the ground that it had an id. But a restart had none, the ring forgets ids, a
restart meant `start` at a primary, and any host could refuse what another was carrying out. The bugs N10 to N14 in `bugs/` all came from that.

## The rule

| | |
|---|---|
| Ask first | `GET .../primary` changes nothing, so it can be hedged. The change goes only to a host that says yes, and to a second only once that says yes too |
| One meaning | `resume` becomes a restart or stays a resume before its first attempt. A restart never starts a program. `start` clears no fault, and the scan judges that |
| Anchor | The answer names an entry of the ring of ids. While the ring has it, nothing later is forgotten, so an unknown id is new. Otherwise the answer is `unknown` |
| Deadline | The answer gives the host's time, and each attempt says by when it must be in a scan |
| Refusals | Final only while no attempt is open or in doubt |

The anchor lies 64 entries behind the newest. A primary that is cut off publishes a scan that no standby has. Had the anchor been in that scan, every call
of that moment would have ended as `unknown`.

An id that vplc gives out has the anchor in it, so a repeat with it is safe for ever and needs no new habit of the client.

## Not chosen

| | Why not |
|---|---|
| No hedging | One frozen host would block a stop |
| The change itself, sent as expired, for the question | 0.4.0 carries out such a force, restart or deploy. And a frozen host would leave every call in doubt |
| `write_count` for the anchor | A repeat adds 480 to it |
| A larger ring | It moves the ledger, and so changes the disk and wire formats |

A 0.4.0 host does not know the question, and answers 400. It is then sent the change, and judges it as before. So during a rolling upgrade the
guarantees hold only where the primary is upgraded.

## Measured

Two runs of 150 s on four hosts, one of single faults and one of several at once with power cuts, were checked by a tester's own checker. In the first, 15,167 writes were confirmed.
Neither had a change made twice, made after a refusal, or a stopped machine started.

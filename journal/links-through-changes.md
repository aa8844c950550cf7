# Links through takeovers and deploys

A receiver halted whenever a large bundle was sent again: after [a takeover](bugs/takeover-resends-a-large-link.md), and after [a deploy that added a link](bugs/added-link-resends-a-large-one.md).
It also halted on [a host that had missed its sender's move](bugs/host-that-missed-a-move-stops-a-receiver.md).

## What a new stream sends

| Option | A table of 240 KB in which 16 scattered words change in each scan | Verdict |
|---|---|---|
| Sixteen digests, as in 0.8.0 | All of it | Kept for what has no common history, such as a new list |
| More digests | A request has room for about 32, so half of it | Not built |
| The blocks that changed since the receiver's cycle, taken on trust | 16 blocks or so | Wrong if a variable has moved, a run was lost, or the receiver's guess was its substitute |
| **The same, with a digest of the whole** | The same | Chosen. The cycle is only a hint, and a wrong one costs a round trip |

The image knows when each line last changed, on a standby too. The digest travels in the field for kept pieces, and only to a receiver that has named a cycle. So hosts of 0.8.0 need no gate.

It costs the sender one more store for each block that changes, and eight bytes for each block of a bundle. A takeover reads the dates of a large bundle once.

## A changed list

A change already waited for a new vital link. It now waits for any new bundle that takes the place of one with a valid link. A dead sender holds no deploy up, since its links are not valid.
Both bundles travel until the old one's lease ends, 3.5 s after the change.

## A host with an old description

To rank such a host last would not help in a takeover, and the host may not know that it is behind. To compare revisions' numbers fails once they are counted afresh.
So no host decides who is right. A primary that gets no answer asks its other seats, and then asks the sender at both sets of addresses. It is a new kind of message, which 0.8.0 skips.
It keeps one other set, so it can still fail if the seats have three different beliefs.

# A vital link comes and goes with no stop

## The problem

A link with no `valid`, `substitute` or `hold_inputs` halts its receiver while it is not valid. Its two ends change at different moments, so adding or removing one needed the receiver stopped.

## Options

| Option | Result |
|---|---|
| The command changes the ends in order | Hosts finish a killed deploy in any order. And a receiver asks for a link only from its first scan with it, so that scan halts in any case |
| A revision in between, in which the link holds its inputs | The new program runs on an old value, which is what the refusal was for |
| The sender's change waits until nobody asks for the variable | A sender cannot tell a vital link from another, so two controllers that drop their links to each other wait for good |
| **The receiver asks in advance and waits. The sender keeps its offer** | Chosen. Neither needs the command |

A primary with a waiting change opens a second intake for each sender that has a new vital link, and makes the change once that has fresh values. A sender therefore keeps two lists for a receiver.

An offer that nobody takes costs nothing. So the revision that removes a vital link leaves the variable on offer, and that ends when the sender next changes.

## What still needs a stop, or two deploys

- Removing a link together with the sender's variable, or changing its type. Remove the link first.
- Links that two controllers gain from each other in one deploy, since each would wait for the other.
- A new link from a sender that is halted. The receiver would halt at once.

## The drill

The example line ran at 60 ms through 90 deploys that added and removed two vital links at random. About half met the death of a host, and a third were killed and repeated. No coupler went safe, and no other link lapsed.
With the receiver's wait taken out, the test of a single deploy fails.

# A plant has one line of revisions

## The problem

After lost revisions, a new name or a rebuild, 0.8.0 numbered revisions from 1 again, and copied four fields of each placement from a host's copy. States, amendments, holds, hosts and commands went on comparing numbers. Model testers showed 17 bugs from that, five of which lost confirmed writes. In their random runs, 22 of 36 with lost revisions came to their end, against 68 of 68 without.

## The options

| Option | Why not |
|---|---|
| Copy more fields from the host's revision | Each later field would be forgotten again, and the numbers would still repeat |
| Name revisions by identity in states and amendments | The ledger has four bytes for it, and its layout is frozen |
| Jump to a number that no old line can have, such as the time | Ancestors are found by their distance, and hosts of 0.8.0 fetch the number before the newest |
| Hosts put their revision back by themselves | Nobody could then delete a revision on purpose, and a server from before a rebuild could win a race for the empty archive |
| **The deploy goes on from the latest copy that its machine has** | Chosen |

None of the first four was built.

## The rule

1. With no host up, a deploy builds on the whole of the latest copy, keeps its rules, and always records a revision. Without that revision, an outdated copy with no changes would exit with 0 while the hosts kept another.
2. A rebuild takes the numbers, level, rules, holds and places, but not the seats. The first design took all. But `vplc setup --new` starts the hosts from files before the deploy, so their first states lie on the description's seats.
3. A deploy that finds no copy still begins another line. So hosts guard more: foundings, moves, stand-ins, the level and the rules.
4. Between two lines the later time decides, for hosts and for commands. A host gives the head of its revision with its holdings for that.
5. A revision that lowers the level counts only for its holds. A mark that old commands would carry over was considered, in a map that they copy unread. Reading back through the archive needs no such trick, and costs nothing once the plant has committed.

## A wrong calendar

A desk whose calendar was a year ahead made an old line the later one. Nothing but clocks and counts can order two lines.

| Option | Result |
|---|---|
| Prefer the line that etcd has | Not built. An old etcd and one old server would halt the starts of a sound plant |
| Prefer the line with more hosts | Not built. After a rebuild on three servers of seven, the other four would bring the old plant back, with all calendars right |
| Go by the time at which a host stored the revision | Not built. New servers often have no time source yet |
| Go by the dates, unless another clock refutes the later one, and then by the hosts | Built. With right calendars nothing changes |

A date is refuted if its own host stored the revision before the rival was recorded, or if it is over an hour ahead of the rival's host. Holdings have the keys `stored_at` and `calendar` for that.

## Fields of the earlier release

Such a field follows a revision that the hosts pass over. So a host records what they run once more, and the field comes back. The first attempt recorded that as a repeat, like a hold. The field took it for a step back, and stayed. It is now recorded as a deploy, and its key `passed_over` keeps the alarm up until an operator has deployed.

## What went wrong on the way

- The check for healing after a move first compared amendments with the seats as planned. The recorded step had another `seated_in`, so none matched, and the tester's script still lost its write. It now goes by the recorded placements.
- The cache could outrank a host's copy with the very revision that the host had refused. It now counts only if it descends from that copy.

## Costs

- With etcd, hosts leave the key `has-run`. Revisions have two new keys, `rebuilt_in` and `remains`, and holdings one, `head`, of at most 1.3 KB. Release 0.8.0 skips them.
- A deploy decodes each revision once more. Before a commit it reads up to eight earlier deploys.
- A backup with etcd has its newest revision twice.
- A grown plant that is recovered at a desk with no copy is refused by its hosts, where it used to start, sometimes from an old state.

# What a resume may conclude from the disks

Release 0.7.0 had three ways to start from too little: two disks that went back before a third had its receipt, a formatted folder that vouched for itself,
and a stop that only one disk had. Each has a pair of histories that leave the same disks. The work was to make that pair as small as it can be.
The rules are in [the protocol](../docs/internals/protocol.md#starting), and the models are `spec/confirms` and `spec/founding`. None needs a level, since all use records that 0.7.0 reads.

## Writes

With one standby, a write was answered once two disks had it, and the spare's receipt followed by up to 250 ms, or a second if it was lost.

| Option | Result |
|---|---|
| Wait for a third seat, always | Not built. One dead server of three would refuse every write |
| Send the receipt together with the write | Not built. It saves a sync, but a power cut in between makes two sound disks look as if they had gone back, and each such resume would need `--force` |
| Wait 250 ms for a third seat, once | Not built. The first write after every death would wait that long |
| The seat answers at once, and again when its disk has the receipt | Built. A dead one costs one write 50 ms, and a hung disk 250 ms. Either is then not waited for until it has stored a later receipt |

Even 50 ms after each takeover failed `OnlineChange.SurvivesAKillOrAStallBetweenAnyTwoDatagrams`. So a new primary does not wait for a seat that was lately late, until that has answered.
A host of 0.7.0 stores receipts and never answers, so in a roll it counts as silent. With two standbys, three disks have the write and nothing is added.
With two hosts there is no third disk, and both going back is all going back.

## Stops

A stop must work on the last host. If that host's disk then goes back, nothing has the stop.

| Option | Result |
|---|---|
| Every resume begins stopped | Not built. It is the only rule with no gap, but the runbook for a power cut would start nothing, and operators would learn to add `--start` always |
| Begin stopped if one state is much newer than all others | Not built. Saves are up to a second apart, so the limit would have to be 2 s or more, and a slow disk would trip it |
| A primary marks its disk the moment that it is alone | Not built. Servers lose power tens of milliseconds apart, so nearly every real power cut would leave a mark |
| It marks its disk after 500 ms alone | Built. The mark is a receipt that names one disk, so no format changes. It counts until a second disk has its cycle |

The price is that a server which outlives the others, as on a UPS, makes a resume begin stopped.
At first that held for `after_power_loss = "restart"` too. But servers seldom lose power together, so such a plant would not have restarted where 0.7.0 did. That setting is consent, and now trusts the last disk unless it is proven old. `limit-lone-restarts` shows what this gives up.

At first the mark went to every seat, as other receipts do. `confirm-mark-for-all` shows the fault: it replaces the spare's receipt for two disks, and both can then go back unseen.

### Copies from before the others' end

The mark covers copies from after the others' end, and receipts were thought to cover all from over two seconds before it. A model tester lost the stop with a 10 s old copy at a period of 1 s, where receipts came every 20 scans.
So it did with a 20 s old copy of a host that became the standby 1.5 s before the end, which no receipt named yet. The model had hidden both: it assumed away every copy from before the mark.

| Option | Result |
|---|---|
| Receipts every second, and at each pairing | Not built. The others can die before they have stored the one that names the newcomer, and the copy can then be of any age |
| Spares confirm each receipt, and the next names them | Not built. It blames no sound disk, but needs a new record and twice the datagrams. And a copy from a host's downtime still passes if it boots just before the end |
| A disk that is far behind the newest state casts doubt | Built. It needs no message to arrive, so lost receipts err towards a stop. The price is a stopped resume if a host was down when the power failed |

Spares must then get receipts by time. Each second would add about a fifth to the datagrams of the 300-host plant, by a count on paper, so slow controllers send them every 2 s. The limit is 5 s, so that disks with syncs of 0.9 s cast no doubt.
The simulator's disk never wrote a routine receipt unless something else made it flush, where a host writes at each beat. It does now.

Couplers that stayed on are a further witness. If they are over 3 s ahead of the newest state, every disk has gone back or stopped saving, and the resume begins stopped.
It is not refused, since disks that were merely full confirmed nothing.

## Formatting

The proposal was a separate command that founds a plant. But `vplc format` on every host is that command already: the manual's rebuild is exactly this, with the same keys and often the same revisions.
So no mark in the keys or revisions can tell a rebuild from a wrong format of every disk. What could be mended is that fewer wrong formats hid a loss, in two ways that `spec/founding` shows:

- A first start needed only a majority on disk. The third log stayed blank, and agreed with two wrongly formatted ones that nothing had run. Now every seat records it, unless its disk fails.
  A seat that began a start of its own at that moment agrees to no other, so its own counts. That it would hold up the plant was also a wrong guess at why `Lag.LongScansMakeNoTakeoverLate` did not start once.
  There the first scans came microseconds later, and two standbys changed places before the last had paired, in 1 seed of 200. The simulator's start now allows that order where scans are long.
  A model tester saw that order in 3 of 4,000 seeds, and in 2 with the change taken out. All ended on their usual seats.
- With no state left, one formatted log did not count as lost, though the others knew of a start. Now it does. The price is a `--force` if a host dies amid a controller's very first start.

A formatted log could also lose its mark once it meets a run that it did not begin. That was not built: hosts that are rightly added would lose it too, and a plant with all servers renewed could start no new controller unforced.

## What no rule can do

These arguments are a model's. A second model read them against the code. They hold, except that "the others' last receipts" could be of any age, as told above.

**All disks go back.** Copy every disk at time T. In one history the site loses power at T. In the other a write or stop follows, the site loses power, and the copies are put back.
Disks and rebooted couplers are the same, and the first must be resumable. Hosts that were down from T on need no copy, which is why a write with `lacks_receipt` is not covered.
The same goes for the last host's disk, if its copy is from before its mark and not stale: the others died about then, so all disks are as at one moment.
`limit-all-disks-back` and `limit-early-copy` are these two.

**Cycles that fall.** A resume computes its cycle from the disks, the calendar and the couplers. If all three are as they truly were at an earlier resume, it gives that resume's number again.
A random leap would be lower half of the time. A coupler that stays on is asked, and refuses lower cycles, so no output can be affected. One that has rebooted has nothing to compare.

**Rival forced resumes.** [Two orders of rollbacks](bugs/rival-forced-resumes.md#what-no-rule-can-do) leave the same disks and need opposite choices. So a plain resume is refused and names both sides, and a forced one begins stopped.

A start beside a silent host has [an entry of its own](one-missing-server.md).

# The simulator, and what it found

## The problem

The Spin model checks rules, and the drill checks faults in real time. Neither would have shown a
livelock that needs two round trips to line up within 100 µs, in the code that ships. Most of the bugs
below are of that kind, and few are about safety.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| A crash in the middle of a send | A thread or coroutine for each lane; or a pass that runs ahead on its own time | The second. A lane reads nothing during a pass, so running it early and scheduling its effects is exact. A crash cancels the effects still to come |
| The program | A C++ stand-in; a real ST program | ST, compiled once for each process. It needs no stubs, and uses the real write marks and warm restart |
| The checker | One of its own; the drill's | The drill's. That found three false alarms in the checker, one of which had been taken for a split history |
| The disk | Atomic blobs; the real log on a memory disk | The real log, so that torn writes mean something |
| Regression tests | Seeds; scripts | Scripts. Every change to a family reshuffles all of its seeds |

Three things aim the storms. Each storm leaves out about half of the kinds of fault, so the
rest meet more often. Blows wait for a claim or a step of a planned move. And a third of the plants have
no clients: a client's call makes an owner seal at once, which hides the heir's paths.

## Bugs found

Counts are failing histories when the bug was first seen.

| Bug | Seen in | Fix |
|---|---|---|
| The first standby was never filled at cycle 0. A first start waited 1 s, and with `on_standby_loss = "stop"` never ran | 126 of 2,000 storms | Fill a copy that holds nothing |
| With the link between them cut, two heirs won in turn without end, each fenced between commit and frame | 1 of 5,000 single faults | A refused owner waits before it outbids |
| A deaf primary that sends its own frames fenced its scan, and the standby waited for the next record | 6 of 5,000 | The standby claims when it sees the owner's fence |
| That fix made a standby claim on its own leftover promise, in every scan | 1 of 60,000 storms | Only the owner's fence counts |
| A slow or lossy host got its controllers back again and again | 644 of 2,000 grey | A trial of 20 scans, each as prompt as a standby must be. At first only hosts with strikes took it, and about 1 in 25,000 got through |
| Two copies that may not run alone each waited for a better partner, and deposed each other | 1 of 2,000 storms | Such an owner pairs at once |
| A learner with an old base kept claiming, and lost its fragments each time | 2 of 2,000 grey | It drops its base when addressed |
| No seal was possible when the old and new rosters shared no voter | 3 of 20,000 storms and restarts | One voter of each |
| An owner waited for ever for an heir that had given up | 1 of 10,000 restarts | Its word seals the owner |
| A late answer from before a reboot took the inputs back in time | 1 of 10,000 storms | The clock that the scans use wins. Preferring the first one heard was wrong, in 1 storm of about 50,000 |
| Fills from four hosts overflowed a 1 Gbit/s link: 338 datagrams lost, a gap of 3.51 periods | The reference load | 8% and 4% of the link for each lane, not 15%. None lost, 1.64 periods |
| A fill's own duration counted as the copy's silence | 1 of about 25,000 grey | Count from the last fragment |
| An owner gone deaf had one more scan released, from inputs over two periods old | 1 of 6,000 single faults | It claims if a probe goes unanswered |
| Three copies could not settle a dismissal when every voter had rebooted | 7 of 60,000 storms | The copy with two rivals mediates |
| A rival was dropped as idle, and could then never give up | 2 of 60,000 storms | Keep a copy that has a base |
| A claim in a run's first scan needed a majority of the empty roster | The reference load's trace | The first roster has no old one |
| With 35 segments a second bid fenced the winner just before its frames | 1 of about 120,000 single faults | Time the bid by the whole round, and finish a claim that has already fenced |
| After a 64 KB record to a deaf primary, the standby stepped in too late | 1 of about 120,000 | It waits a fifth of a period |
| With 35 to 40 segments a winner spent a round repeating a scan that all had, and was fenced before the new one | 3 of 450,000 | Skip those segments, and let the loser's waits grow with their number |
| A copy that was far behind kept a late answer, caught up, and scanned with it after a handover | 1 storm of about 30,000 | A sample ages by cycles as well as by time |
| Repeats were rationed against overload. A standby cut from the field needs one for every frame, so the ration ran out and the couplers tripped | 48 of 60,000 single faults, and none of the first 4,000. 1% loss did not show it | Refund a repeat whose original never came. Routine probes leave the reserve alone |
| A returning heir's promise landed between the owner's commit and its frames, and with 33 segments the next claim ended too late | 1 of 850,000, and 283 of 450 in an aimed sweep | Three rules. Claiming at once on the heir's acknowledgement left 125 of 450. Letting the heir finish after a repeated request too left 43 of 150. Not waiting once a voter has applied the scan left 0 of 450, also with 40 segments |
| After a 64 KB record, an owner cut from the field had no time left to hand over | 1 of about 900,000 | It asks the standby after one repeat, if the next scan is near |
| An isolated owner took its own witness's answer for a sign that it was not deaf | 1 of 20,000, brought by earlier probes of witnesses | Only a segment's answer counts |
| A claimant that woke from a long freeze was shown as `lost` for the 10 ms that it needed to win | 1 of about 90,000 storms, after the long run | Winning the promises counts as a sign of life |
| At 100 ms every scan has a routine review, which took any lost datagram for a reason to probe all 31 segments. That used up the spare datagrams, and a lost frame was not repeated | `lossy` 900183 at 9b33577. We first put it down to bad luck | A segment that has just fallen silent counts only once its repeat has failed |
| A fragment of a 64 KB record was lost twice, so the owner went on alone, and lost a frame. The next scan began as the repeat fell due, and its own frame came 33 µs after the watchdog | 1 of 160,000 under random loss | A first repeat goes before that scan, if half of its wait has passed. Halving the wait after every late scan would also bring the probes forward, in overload too |
| A learner never heard of its pairing, and dropped its copy after 10 s. With the voters rebooted, its owner could then never dismiss it | 1 of 80,000 storms. The rule was older than the lead | Dropping the copy counts as giving up to that owner |
| With a lead of 0.7 the next scan overtook the standby's probe, so no handover ever came and a drain never ended | 15 of 180,000, 12 of them in `growth` | The scan waits for the probe, as long as its outputs can be on time |
| Two copies that may not run alone waited for outputs before pairing, and deposed each other without end | 4 of 180,000, and later once at the default lead | Such an owner has no outputs waiting, and pairs at once |
| A standby timed a 64 KB record from when its scan was due, though the scan had waited for a silent segment. It took over each time, so a deploy never ended | 1 of 180,000 | Time it from the first fragment, by up to the lead |

## What it did not find

The three bugs that could split or lose a history came from the Spin model: a roster change with two
standbys, a dismissal confirmed to the wrong copy, and a late whole image. Planted again, the second was caught at
storm 5,159, and the first survived 20,000 storms. The third was not planted.
It also missed a stopping host that ended a healthy run after a stall of the whole plant, which the audit found: a new
owner had not yet asked anybody, and read that as nobody willing. No family mixes a clean stop of one host with a stall.
Random search is strong on timing and on getting
stuck, and weak on five-step coincidences.

## Wrong guesses

- Two single kills missed the deadline with over 100 one-coupler segments on one 2 ms lane. We looked for a
  duel, and found 2.3 ms of sending. That is a limit of capacity, and the manual states it.
- `upheaval` 700793 at 9b33577 looked like a slow recovery. The family went on giving the only standby late revisions after it had
  ended its faults, and each time the controller was protected within a period of the revision's coming.
- `upheaval` 30008626 at 39bfd0e looked once a period, always between a scan and its frames, so each added coupler seemed to lack outputs.
- `reshape` 63012624 at b198472 seemed to lose a controller that had lost no copy. A deploy had removed its heir, a stuck claimant that said `lost`, and the family
  counted only learners and better. It counts such a copy now.
- With three hosts, survival of a kill during a stall of 8 periods fell from 95.7% to 75.1%, and we suspected the lead. With none it is 79.0%. The cause is the
  [limit on fills](overload.md#filling-new-standbys): without that it is 95.5% again. We kept the limit, which protects the outputs after a single fault.
- A planted bug was once "caught" by a seed that may have failed without it. `scripts/mutants` now runs each
  catching seed on the sound source too.
- A full-size drill reported a split history in overload. A segment that is late with its socket
  reproduced it in 282 of 3,000 storms, some within a single epoch. The checker had kept only eight past scans.

## Left open

At 1 Gbit/s the reference load's start is rough: 74 unprovoked takeovers in one traced run, all in its first
150 ms, with no deadline missed. Every first scan writes 64 KB. A fast lane may use 70% of its own link, and in the
case that we followed two of them met at one standby's. A whole 8 s run had 78, and has had 29 since
copies wait longer after a needless takeover. Two cheap cures failed:

| Tried | Result |
|---|---|
| A first scan waits until its lane's fills have paused | 353 takeovers. A standby that is already paired takes the wait for a death |
| Both copies wait 16 times as long for a first record | 58 takeovers, of controllers that were already running, and inputs 2.67 periods old |

The receiver would have to pace its senders. Re-protection takes over 100 ms there by design: fills get 4% of the link
on a slower lane, which is 13 ms for 64 KB, and a dead host leaves several to send.

In `deploy` 64017319 at a96dfa2, one 2 ms lane on a 1 Gbit/s link had two records of 64 KB in one period, during a drain. They share a pacer, and the first controller's
standby and learner were both served before the second's standby, which took over. No deadline was missed. In `deploy` 67025778, two such records alone
made an owner go on without its standby, and the history's one fault then froze it: a gap of 6.06 periods. That is 2 of 100,000 in that family. The two records need
1.5 ms at 70% of the link, and a copy waits 1.3 ms. The owner could count what is ahead in its pacer and tell its standby, at the price of a later takeover. We have not tried it.

Late answers from before a reboot took three fixes, because nothing orders a segment's two clocks. An answer
that echoed the asker's own clock would settle it for good.

## The long run

Every long run of the first million found something, so it was started several times, and it ended with one
failure. The manual's million used fresh seeds after all but the last fix in the table, and found nothing. Two small changes
landed while it ran: half of its storms predate the longer wait after a needless takeover, and about half of all
its histories predate a quicker end to a run with a long period. Online change came after all of them. The mix leans to `single` because a storm costs several
times as much.

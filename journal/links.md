# Links between controllers

A line's machines could not signal each other. A link has to give a whole value from one released scan, in order, at most two of the sender's
periods and one of the receiver's old, and no takeover at either end may invalidate it or take it back.

## When a scan may leave

| Option | Result |
|---|---|
| With the record, or once one member holds it | A rescue can still lose that scan. Planted as "at the first chance", it gave a receiver a scan outside the history in 37 of 400 `tangle` histories |
| When it is secure, as for a client's read | Safe. But an owner that has just lost its only standby waits three periods for a seal. 24 of 400 `links` histories then failed, the first by a link that timed out |
| **When it is secure, or a voter has applied it** | Chosen. A scan that a coupler has applied is released whatever links do. With all members prompt, it leaves one round trip after the scan |
| By the member that sends the frames, at half a period | Not built. It saves nothing in the usual case, and two copies would have to agree on what a receiver has |

A new owner does not send the scan that it inherits, since it cannot know when that began. Its own first scan follows at once.

## What the receiver's copies need

| Option | Result |
|---|---|
| Send to every copy | Three times the datagrams, and still no agreement on what was used |
| Keep each sender's last scan in the ledger | The ledger has about 150 spare bytes. A sender needs 40 |
| Declare hidden variables in the program | Changes the C that is emitted, and the list of tags |
| **A program with a longer image** | Chosen. `st::with_links` wraps the compiled program, and puts 40 bytes for each sender, and a byte and [a difference](#a-variable-that-is-overwritten) for each link, behind its variables |

The last made the rest small. Editions, fills, checksums, the undoing of a faulted scan and recordings all take an image as it comes, and a change of links is
an online change because the fingerprint differs. Stored formats did not change: a revision has links in its line of JSON, as it has dialects, and a recorded scan may end with their patches.

Only the owner asks for values. After a takeover its first scan has the replicated value, one period older. With one host that had both ends killed at
20 random phases in the simulator, the oldest value was 1.6 to 2.5 periods old, against the 4 allowed. With no fault it was 0.6 to 1.0, against 3.

## A variable that is overwritten

A scan with no news, after a takeover or while the link is not valid, ran on whatever had been put in the variable. The first mend kept a second copy in the image, but only up to 256 bytes.
The figures are for each scan of `bench/links.py 64kb-rewritten`, whose receiver only reads, in one run each.

| Option | Bytes | Datagrams | Own µs | |
|---|---|---|---|---|
| Keep no large value | 7,580 | 8.1 | 19.4 | Wrong |
| Always keep the value | 10,480 | 10.2 | 26.3 | Each change goes to the standbys twice |
| Keep it if the compiler says that the program can write it | | | | Not built. One write through a pointer would count for every variable, and it knows nothing of forces and restores |
| Put the value back at the end of the scan | | | | Not built. An output or a further link would lose what the program assigned, and a force would take the value with it |
| **Keep the variable XOR the value** | 7,588 | 8.1 | 20.7 | Chosen |

The difference is zero until something overwrites the variable, and a record has only what changed. It is worked out after the scan from the marked lines, so it does not matter who wrote them.
The owner has the value itself in its own memory, and a copy that takes over works it out. One path now serves all sizes. What it costs is memory: the image is longer by the variable, and so is a full copy.

The checker no longer exempts any scan, and compares a value that is not valid with the scan before, or with the substitute. With the old fault planted, 119 of 400 `links` histories fail, and 229 of 400 `tangle`.
The audit's listener overwrites a table of 1 KB, and found the fault in the build before.

## One bundle for each pair

A message for each link would cost 50 interlocks 50 headers a scan, and two of them could be from different scans. So the receiver sends a list,
and gets one bundle. The sender's program knows only which of its variables may be asked for. A key covers name and type, so ends that a deploy has left at odds never meet.

- **Age with no common clock.** Counting from arrival is simpler, and let a message that a storm had held up pass for new: 64 of 400 `tangle` histories.
  So requests carry the receiver's clock, and the sender gives times by it.
- **Order.** With no test of the scan's number, a deposed sender took values back in 90 of 400.
- **Loss.** A small change is repeated with every scan until the next routine acknowledgement, 32 periods later, so a BOOL needs no second datagram. Larger ones are acknowledged at once.
  A bundle of several datagrams stays fixed until it has arrived, which is also what limits the traffic to a dead receiver.
- **A broken path.** A cut between the two primaries alone makes neither move, so it would have stopped a line that all other single faults leave running.
  The sender's other seats therefore pass requests and values on. My first form did so on any second request. At a start with 64 KB it sent everything twice, outside the pacer, and
  a claim followed. Now a relay is used only if the owner has been sending in vain.

## After a takeover

Each seat of a sender has its own stream of versions, so a takeover at either end sent every bundle again. With 64 KB to each of 40 receivers at 100 Mbit/s, that takes longer than their watchdogs.

| Option | Result |
|---|---|
| Name the whole bundle by its hash | Not built. One counter beside a still recipe changes that name in every scan |
| Replicate the versions | Not built. Each receiver would add to the sender's records, and a receiver's takeover would gain nothing |
| **A digest of each sixteenth, sent with the list** | Chosen. It adds 128 bytes to a request for a large bundle, about once a second |

What a standby knows of a receiver is up to a second old. So a transfer says which pieces it leaves out and sums their digests, and the receiver checks that. Without the check, a value that had changed and changed back stayed wrong.
A receiver's new primary has no bundle, and makes one from its variables. That is only a guess, and is never given to the program before a transfer has confirmed it.

In the simulator, with both ends of 64 KB links on the host that dies, links carried 461 bytes a period over the next 20, against 7,062. With the 40 receivers on real processes, none stopped in one kill and one drain, and the longest gap was 52 ms at a period of 50.
A seat of 0.7.0 that passed such a transfer on would drop its note, so senders do this only from level 0.8.

## Cost

`bench/links.py`, µs of the hosts' own code for a scan with one link in and one out. The kernel's share is 0.8 of a datagram more. Each is one run of 2 s on a shared machine.

| | No link | BOOL, still | BOOL, changing | 64 KB, still | 64 KB, a word a scan | 64 KB rewritten every 50 scans, without and with a link |
|---|---|---|---|---|---|---|
| Compare a variable if any of its lines changed | 10.2 | 10.6 | 10.3 | 23.4 | 32.3 | 11.8, 29.1 |
| **Compare only the lines that changed** | 5.4 | 9.8 | 8.5 | 6.8 | 9.9 | 10.4, 20.5 |
| The same, on a busy machine | 14.6 | 15.2 | 16.0 | 17.2 | 13.6 | 14.0, 28.9 |

I had guessed that a still recipe would be free in the first form. But its last line also held a counter, so all 64 KB were compared at both ends on every scan.
On the busy machine values were up to 4.0 periods old, one run was late, and no link timed out.

The reference load with `--interlocks` has 1,786 links. In the simulator, with two kills, it missed nothing, and a host sent 49,100 datagrams a second against 29,600, and at most 302 Mbit/s against 252.
Links get no say in placement, so few of their messages share a datagram. Placing neighbours together would gain most of that back.

The `links` family gives 64 KB at 2 ms a link of 10 Gbit/s. At 1 Gbit/s, 1 of 3,000 histories had a degraded scan: clients rewrote the recipe so often that a second standby was five scans behind when its primary froze.

## In the forecast

`vplc check` ignored links, so it passed a plant whose links could not fit the network. A link's cost depends on how much of it changes.

| Option | Result |
|---|---|
| Its whole size on every scan | A still recipe of 64 KB at 2 ms would count as 300 Mbit/s, and takes 0.4 |
| The sender's `scan_bytes`, up to the link's size | Used where that is given. A busy sender is overrated for each receiver of a still value |
| **What the trial's scans change, block by block** | Chosen otherwise |

A link's datagram is priced like a frame. What it brings is added to the receiver's records. It loads the network only while the two primaries are on different hosts, which a lost host can change.
For each scan of `bench/links.py`, on all hosts:

| | Forecast, µs | Drill, µs | Forecast, bytes | Drill, bytes without Ethernet, IP and UDP |
|---|---|---|---|---|
| No link | 30 | 34 | 620 | 293 |
| A BOOL that changes | 40 | 38 | 810 | 397 |
| 100 BOOLs | 45 | 39 | 880 | 527 |
| No link, and 4 KB change | 55 | 67 | 9,400 | 9,382 |
| Those 4 KB linked | 130 | 115 | 22,200 | 23,040 |

The forecast is read from whole per cents of a core, so it is within 3 µs. It is high for small messages, which share datagrams in the drill.

## A link with no flag

A coupler that the program cannot tell is silent halts that program, so such a link does too. Two controllers that follow each other would then wait for ever.

| Option | Result |
|---|---|
| Refuse rings of such links | `valid` is optional, and two machines that interlock each other are the first thing that anybody writes |
| A sender that only waits counts as running | The third machine of a line would run on the frozen values of the second |
| **Count the links that a halt has passed** | Chosen. A real cause is fewer links away than the ring has controllers |

## No couplers

The witness, made for a controller whose couplers are all off, serves as it is for safety. Used for good, it showed four faults in the simulator:

- It stayed on the first seat that answered, and kept the usual standby out. It now prefers a spare's seat, and leaves a host that drains.
- In three racks it shared one with the second standby, so that rack's loss left no way to vote that standby out. Such a controller now has one standby unless there are four racks.
- A standby was paired on the witness's seat, and that host died before the witness had moved. The witness now makes way for a learner. Three hosts have no room for that.
- An owner whose witness and second member had both restarted scanned for ever and released nothing. It now becomes a claimant, as it does when a coupler waits, and can be resumed.

Not built: all seats as voters, by majority. That would survive a rack with two standbys, but a rescue needs every voter, so none could succeed while any host is down.

## The checker

The two ends of a link may be judged in different threads, and offline one wholly after the other. So each leaves digests on a shared board, and whichever comes second compares them.
Link values are recorded as patches, so the reference run and `vplc replay` follow them with no knowledge of links.

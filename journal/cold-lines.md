# Cold lines and long paths

## The problem

After [rounds](phases.md), a 2 ms scan with one standby cost 32 µs besides its program: 17.6 in the kernel, 13 in our own code and 1.8 in the
background. The aim is 22. A 100 ms scan cost 530. All figures are from a virtual AMD EPYC that other work shared, with half of the reference
plant on 16 CPUs.

## The limits

**A core's caches do not last a period here.** A bare program walked 256 lines, waited 2 ms, and walked them again. Each step took 20 to 35 ns if the lines lay in 16
pages, and 30 to 120 if each had a page of its own. With no wait it took 9. So a seat starts every turn cold, and a few hundred dependent misses would explain all 13 µs.

**But the path is long too.** By callgrind, SipHash takes 5.5 instructions a byte, which is 13,000 for a scan's 2,460 bytes. Writing and reading a delta
took about 8,000, and hashing its lines 5,000.

**The kernel's share is set by the datagrams.** In one period a lane with seven primaries sends 12 frames, two runs of records and two
acknowledgements, and receives as many. Each costs 4.9 µs to send and 1.8 to receive, which is 16 µs a scan. The same datagrams take 11 to 12 in a warm loop.
So even with no code of ours, only 4 µs would be left under the aim, and the background takes half of that.

## Measuring a tenth of a microsecond

Two runs of one build differ by 10 to 15%, which hid every small gain before. So a trial build switched each candidate on and off every 40 ms, in all
hosts together, and kept the lanes' account apart for each setting. Settings that do the same then agree within about 0.15 µs, in one run of 5 s.

## What each change gains

In µs a scan, with one standby.

| Change | At 2 ms | At 10 ms | At 100 ms |
|---|---|---|---|
| Each seat lists the lines that a turn touches, and its lane asks for them all before the turn | 0.3 to 1.2 | 2.1 to 7.5 | 11 to 16 |
| A delta's bytes are packed and spread by `pext` and `pdep` | 0.95 | 0.5 | 4 |
| The lane's clock counts on by `rdtsc` for 200 µs after each real reading: 12 ns for 31 | 0.6 | 0.4 | 5 |
| A line's hash is kept, so a change hashes it once and not twice. Measured as the cost of two more hashes | 0.5 | 0.7 | |
| A recorded scan no longer reads the 3 KB of zeros behind the wired inputs | 0.3 | 1.0 | |
| SipHash for up to eight datagrams at once, with AVX-512 | 0.2 | None seen | None seen |
| The slowest lanes run in rounds too, of up to 4 ms. Two pairs of runs, with two standbys | | | 205 to 235 |
| The store compares saved states by the kilobyte. By `perf` | 0.2 | | |
| The log and the history pass over seats that stay vacant. By `perf` | 0.3 | | |

Not measured apart: the spot check takes 32 lines in every 16th scan, where it took two in each, and now checks their hashes as well. A lane publishes a
vacant seat only when it changes, and works out whether it is vacated only while it drains.

All together, against the build before. Three pairs of runs of 4 s, each pair with a seed of its own. The later build also has the history, links and other work of this release.

| | Overhead | Kernel | Own code | Background |
|---|---|---|---|---|
| 2 ms, one standby, before | 31.3, 34.0, 32.2 | 17.6, 17.9, 17.4 | 11.9, 14.3, 13.0 | 1.8, 1.7, 1.8 |
| After | 28.8, 29.3, 30.1 | 16.6, 16.8, 17.4 | 9.9, 10.1, 10.2 | 2.2, 2.4, 2.5 |
| 2 ms, two standbys, before | 37.7, 37.9, 40.1 | 18.9, 18.8, 19.1 | 16.8, 17.1, 18.9 | 2.0, 1.9, 2.1 |
| After | 37.8, 33.6, 41.7 | 19.8, 18.5, 21.6 | 14.8, 12.7, 16.7 | 3.2, 2.4, 3.3 |
| 10 ms, one standby, before | 55, 62, 60 | 19, 21, 21 | 27, 32, 30 | 9, 9, 9 |
| After | 52, 49, 55 | 20, 18, 20 | 21, 20, 22 | 11, 12, 13 |
| 100 ms, one standby, before | 527, 532, 549 | 299, 301, 310 | 138, 143, 147 | 91, 87, 92 |
| After | 376, 402, 432 | 185, 198, 213 | 80, 86, 92 | 112, 118, 126 |

The run with 41.7 met a stall, with 460 takeovers and 4,498 trips. Three more pairs with one standby showed less: 28.1, 30.3 and 30.1 before, and 26.6, 33.4 and 30.5 after.
Own code was 10.2, 10.8 and 10.8 against 8.3, 10.5 and 9.8, and the background 1.7 to 1.9 against 2.3, 3.7 and 2.9. The run with 33.4 had 704 takeovers,
and the background rises with those, most likely because the hosts copy each to the others' history. So over all six pairs own code fell by 17% and the whole by 4%.

The lowest figures in any run, on a quiet machine, were 24.1 with one standby and 25.7 with two.

## Choices

| Question | Chosen | Instead of, and why |
|---|---|---|
| Cold lines | A flat list of addresses for each seat, made again every 128 turns | Moving the hot members together would touch every role. A list is only a hint, so it cannot change what a seat does, and may name freed memory |
| When to fetch | Just before the turn, on the lane's account | Fetching while the lane waits would take the time out of the overhead, but not off the CPU |
| A quicker tag | The same SipHash, side by side, tested against libsodium | GMAC or Poly1305 need a nonce that never repeats, and a session has only 32 random bits. Frames could not use them at all |
| Wide registers | Only where they save time: three jobs or more, on a processor with VBMI2 | One step takes 2.6 times as long as libsodium's. Earlier processors lower their clock for AVX-512 |
| Damage to a kept hash | The spot check finds it, and a repair computes all of them again | Before, damage to a shadow line that then changed spoiled the checksum for good. That was eight times as much memory |

## What failed

| Tried | Result at 2 ms |
|---|---|
| Fetching a seat's lines for an answer too | None. It needs few of them |
| Fetching before a seat's status is published; fetching the outbox's channels | None |
| Fetching the next seat's lines before this seat's scan | 0.2 worse |
| `sendmmsg` for a round's frames | 0.1 worse |
| System calls without the C library's cancellation points; no source address in `recvmmsg`; no look for a calendar step | None |
| Leaving the socket unread for 40 or 100 µs after an answer | 0.84 and 0.81 reads a scan for 0.94, and under 0.1 gained. A datagram's cost is its cache lines, which another CPU wrote |
| A connected socket for each destination; a sender bound to no address; no checksums | From 0.5 worse to 0.5 better, in two runs |
| Link-time optimisation of the lane's libraries, with half of the hosts on each build | Own code fell by 6 to 9%, but so did the kernel's time on those hosts, and nothing changed at 10 ms |

### Wrong guesses

- **That own code at 2 ms is mostly waiting for data.** It is at 10 ms, where fetching took up to a quarter off. At 2 ms it took under a tenth off.
- **That a masked load of no bytes is free.** From a null address it is so slow that hashing two datagrams took 14 µs, and a scan got 4 µs dearer.
- **That a kept hash loses nothing.** A delta that overwrote a damaged byte then healed it with nobody told, and three simulated histories failed. A standby now compares the line with its shadow first.
- **That the field takes 15 µs a frame.** That was when it answered two copies. It takes 7 with one coupler and 9.5 with eight, and three quarters of that are the kernel's. So the field's own code was left alone,
  and [the model](cpu-plan.md#the-model-fitted-again) was corrected.

## What is left

Own code has 1.1 µs of fetching, 1.0 of tags, 1.5 for finding and applying changes, and some eighty functions of under 0.3 each.

Half of the background is the API, which answers the drill's five requests a second for each host's status, and its clients.

Later, a quiet machine with one standby gave 22.6 µs, and 24.0 to 25.8 in three runs under `perf`: 14 to 16 in the kernel, 7 to 8 of our own and 1.7 in the background. Sending alone was 10.5,
and its largest item 0.6, for freeing what another CPU had read. So whether a run meets 22 now depends more on the machine's other tenants than on anything left in the lane.

A quarter of the kernel's time is for the datagrams between hosts. With one standby, a single partner to a host would halve that, which is about 1.8 µs a scan. But one
lane would then take all of a dead host's controllers. Not built.

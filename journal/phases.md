# A lane that works in phases

## The problem

A 2 ms scan cost 56 µs besides its program: 32 in the kernel and 23 in our own code ([how that is counted](overhead.md)). A second
standby doubles the records and the acknowledgements. A lane also sent what it had after every 50 µs of work, so few records shared
a datagram. And a short scan's record could wait behind a long scan, while the timer for its acknowledgement ran.

The floor for the datagrams of one scan is 10 to 13 µs, and most of that is its 1.8 frames, which cannot share anything.

## The design

- **A round.** A lane first does all that is quick and sends it. It then runs the due scans back to back, and only then posts their
  records, with one reading of the clock. Their timers start there. A scan joins the round only if its 99th percentile keeps every
  finished record within an eighth of a period, or 625 µs.
- **The outputs follow the round.** A standby is told when the next record will leave, less the scan's own length. So the
  frames of a round fall due within a few microseconds, and leave in one or two passes. No message changed.
- **One run for each peer.** The outbox puts a host's datagrams side by side, so that the kernel takes two as one.
- **Phases.** A lane's controllers share a phase, up to four fifths of a round by their `scan_cost`. Hosts that hold each
  other's copies keep clear of each other's rounds, and of the moment when the frames are due.

## What it gains

The reference load with two partners to a host, for 4 s with no fault, three runs of each in turn. Medians, in µs a scan. "Before"
already has the quicker copying and encoding below.

| | Overhead | Kernel | Own code | Datagrams sent | Longest gap at 2 ms, each run |
|---|---|---|---|---|---|
| 2 ms, one standby, before | 41.4 | 25.4 | 14.7 | 2.73 | 2.00, 1.36, 1.40 |
| The same, in rounds | 35.7 | 21.0 | 13.4 | 2.33 | 1.86, 1.59, 2.02 |
| 2 ms, two standbys, before | 54.2 | 33.5 | 19.2 | 3.92 | 1.73, 1.56, 1.58 |
| The same, in rounds | 42.0 | 22.6 | 18.0 | 2.70 | 1.63, 1.71, 1.66 |
| 10 ms, one standby, before | 69.5 | 33.0 | 29.5 | 3.35 | |
| The same, in rounds | 51.0 | 20.2 | 23.5 | 2.22 | |
| 10 ms, two standbys, before | 89.7 | 45.6 | 36.8 | 5.12 | |
| The same, in rounds | 61.0 | 23.1 | 31.2 | 2.69 | |

The rows in rounds with one standby still had the pause that is described below. No run had a trip. The gaps may be a little longer
in rounds, since a takeover now meets all of a host's scans at once. Three runs cannot show that. In the simulator, seven scans of
24 µs in one round give 1.10 periods when their owner dies, and 1.21 when the standby that sends their frames does.

With `bench/per_core.py`, on eight CPUs of a machine whose other CPUs were overloaded, one line for each run:

| Primaries for each core | Standbys | Cores busy | Longest gap, in periods | Periods missed |
|---|---|---|---|---|
| 20 | 1 | 59% | 1.72 | None |
| 20 | 1 | 62% | 3.90 | 0.014% |
| 30 | 1 | 82% | 3.80 | 0.021% |
| 30 | 1 | 84% | 12.50 | 1.0% |
| 20 | 2 | 78% | 7.01 | 0.6% |

Single changes, by `perf` on six hosts with 40 controllers and one standby, on a busy machine:

| Change | Before, µs a scan | After |
|---|---|---|
| `memcpy` for `std::ranges::copy`, which g++ 12 turns into a loop over bytes when it is given a span | 1.9 | 0.1, and 0.3 more in `memcpy` |
| SSE2 to compare lines and to find marks, and no branch on single bytes in a delta | 3.5, and 0.2 counting bits | 1.9 |
| The couplers' offsets in a table of their own, 24 bytes each | 1.1 | 0.6 |
| All three, by the drill's account in two pairs of runs | 18.5, 14.6 | 14.6, 11.3 |
| Remembering the earliest deadline between empty polls | 1.8, most of it waiting | 0.2 |

A standby now audits only the outputs that are wired, and fetches the lines of the last delta before it reads the next. Neither gain
stood out from the noise.

## What failed

| Tried | Result |
|---|---|
| Leaving the socket unread for a twentieth of a period after an answer, to read the rest in one call | 41.1, 40.9 and 41.7 µs with it, and 42.7, 42.0 and 40.5 without. It saved 3% at 100 ms. Lanes that share a CPU already read in batches, since they take turns. It needed a rule to stay out of takeovers, and was removed. A lane with a CPU to itself might gain, which was not measured |
| Huge pages for the heap | Own code 11.8 to 13.2 µs, against 11.6 to 12.7 without, and 47 MB a host where it had 29 |
| Link-time optimisation of the lane's libraries | 16.4 to 20.5 µs, against 13.7 to 17.0 without, in noisy runs with two standbys |
| Letting 2 ms lanes sleep, now that they wake less often | 54 to 66 µs in the kernel where spinning takes 22, and about a thousand trips in 2 s, in a busy virtual machine |
| Shorter rounds during a takeover | In the simulator, a gap of 1.085 periods at best, against 1.097 |
| Fetching the lines of the next spot check a period early | They had left the cache again by then. We had guessed that a lane's few hundred kilobytes stay in a 1 MB cache. In this virtual machine they do not |

Not built: holding acknowledgements for the standby's own round. It would save two datagrams in a round of seven scans, and the
owner would wait for up to a period. Nor hashing several datagrams at once: SipHash takes 1.4 µs a scan with one standby and 2.5 with
two, and a version of our own might save half.

## What is left

[Cold lines and long paths](cold-lines.md) takes this up, and has later figures.

Rounds spread a plant's scans less evenly. The fullest tenth of a period now has 2.00 times the emptiest at 2 ms, and 2.13 at 10 ms, where the test
had demanded under 2. It now demands under 1.75 of sliding fifths, which is weaker.

The aim was 22 µs with one standby, and 5 of them our own. It is 36, and 13 our own.

The kernel's 21 µs are twice the floor. About 1.9 of the 2.3 datagrams sent are frames, and as many answers come back, so
rounds have little more to give. That part is up to the [transport](transport.md).

Our own part has no large item left. SipHash is the largest. Finding, encoding, applying and settling the changes come to about 4 µs, much
of it spent waiting for lines that have left the cache since the last period. The rest is some sixty functions of 0.1 to 0.4 µs each.

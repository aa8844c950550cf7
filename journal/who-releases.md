# Who sends the outputs

## The problem

Outputs may leave once the standby holds the scan. The primary can send them after the acknowledgement,
or the standby can send them as soon as it has the record, which is one hop fewer.

## What each needs

If the primary sends, it can die between the acknowledgement and the frames, and only the couplers'
silence shows that. So every segment must answer both copies. If the standby sends, it does so before it
acknowledges, and each copy need watch only the other. Segments then answer the primary alone, which
saves 177,000 datagrams a second in the reference plant.

## Measurements

`bench/plant.py default primary-releases --seconds 8 --kills 1`, three seeds:

| | Standby sends | Primary sends |
|---|---|---|
| Half load, longest 2 ms gap | 1.99, 2.30, 1.92 | 2.00, 2.00, 1.98 |
| Half load, degraded scans per million | 1,174, 613, 594 | 684, 610, 1,336 |
| Full load on a very noisy machine, longest 2 ms gap | 38, 55, 53 | 124, 328, 286 |
| The same, trips | 73,489, 111,839, 75,945 | 69,612, 291,221, 40,002 |

We expected the saved hop to show in the gap. On loopback it does not. What shows is the second answer:
the field is the first thing to fall behind, and it stays behind longer with twice the answers to send.

## Choice

The standby sends. `release = "by_primary"` remains, because replacing a standby needs that path anyway,
and a network may carry I/O traffic only from primaries.

## Damaged outputs on the standby

A record's checksum covers only the lines that it changes, and only at the moment when they are applied. The simulator flipped a bit in a standby's `%Q` after that, and the
standby sent it to a coupler. Checking the whole image takes 7 µs, and over 100 when it is cold, which is too much for every scan. So a standby compares `%Q` with its
shadow before it sends, and checks the whole image only if they differ.

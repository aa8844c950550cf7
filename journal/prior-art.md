# Prior art, and why this design

## The problem

A line must run on when a server dies, with at most two periods between outputs. At 2 ms the first
period is gone before anything is late, so noticing, deciding and sending share the other 2 ms, for
twenty controllers at once.

## What exists

From vendors' manuals and papers' abstracts, as collected before the design. We measured none of it.

| Family | Examples | What we took | What rules it out |
|---|---|---|---|
| Both copies run the program | Siemens S7-1500H, CODESYS | Everything that can differ between two runs must be an input | Twice the CPU, and a late backup lengthens the cycle |
| The primary copies its memory | Rockwell ControlLogix, Schneider M580, Phoenix PLCnext | Ship only what was written | About 5 ms a scan for 64 KB. Rockwell copies in mid-scan, and warns that a shift can run twice |
| The I/O picks a master by a flag | PROFINET S2, EtherNet/IP | The standby stays connected to every device | A flag cannot say which of two claimants is newer. Three vendors document two primaries |
| Output waits for a checkpoint | Remus, VMware FT | Hold back the output, never the computation | Seconds to fail over |
| A third party orders membership | Vertical Paxos, Cheap Paxos | The third party holds no state, and acts only on failure | A central one would be on the path of every takeover |
| Chain replication | | The last copy answers, which saves a hop | Nothing: see `who-releases.md` |

The fastest published switchover that we found is "under 10 ms", for one pair joined by a 1 m cable.

## Options

1. **Replay: the standby runs the program too.** Records shrink to the inputs, and a recipe change
   costs no bandwidth. But it adds four cores of scans to the reference plant, and the standby either
   acknowledges before it has the state or puts a second scan on the output path. Not built.
2. **Three copies and a majority.** A stalled standby would cost no degraded scan at all. It doubles
   the replication traffic, cannot serve a plant with two servers, and after one kill needs both
   survivors to be punctual. It still needs an arbiter to run on one copy. Not built.
3. **A pair, with the couplers as the third party.** Chosen. The voters are exactly the devices that a
   wrong decision would harm, and the copy that can reach them is the one worth keeping.

## The measurement that shaped it

A 0.5 ms tick on this 32-core VM, real-time priority, five seconds each:

| CPUs | Waiting by | Late by over 0.7 ms | Worst | Worst of the better of two CPUs |
|---|---|---|---|---|
| 30 | sleeping | 13 per million | 1.2 ms | 0.26 ms |
| 16 | sleeping | 44 per million | 1.4 ms | 0.16 ms |
| 24 | polling | 0 | 0.34 ms | 0.005 ms |
| 30 | polling | 83 per million | 8.9 ms | 0.05 ms |

Stalls hit one CPU at a time. So a stall and a crash get the same treatment, at once, and a takeover
has to be harmless when the suspicion was wrong.

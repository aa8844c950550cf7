# Levels: an upgrade with no stop

The main job is never to stop a line for a patch, yet 0.6.0 and 0.7.0 each raised the hosts' protocol, and so stopped every plant.
The ledger is shipped as raw bytes and has members for most features, and a program's id covers its emitted C. So nearly any fix threatened a third stop.

The design follows Kafka's metadata version and CockroachDB's cluster version, as remembered: roll the programs first, and raise a stored number afterwards.
[The manual](../docs/upgrading.md) has the result, and [releases.md](../docs/internals/releases.md) the mechanism. None of the options below but the chosen ones was built, so they have no numbers.

## Keeping a stored program's id

| Option | Verdict |
|---|---|
| Store the whole compiled program with its revision | The best in the long run, since old branches of the compiler could go. But 0.7.0 stored no such thing, so its translator would have to ship once more anyway |
| Freeze the emitted C for a release | Rules out the fixes to wrong results that this release is for |
| **A revision has rules, which the compiler obeys** | Chosen. Its price is a branch for each corrected meaning, for as long as such revisions must run |

Rules and level are two numbers because a commit must change no program, and a rollback must not lower the level.
The rules lie in `st::Dialect`, which was already in every key of a cache and in the stored sources.

## Where the level lies in the ledger

The ledger has no slack: it is 13,696 bytes, a whole number of lines. But `follows_doubt` was 8 bytes for a 0 or a 1. The level took its second byte, and six are spare.
0.7.0 writes all eight, which is harmless, since it is primary only while the level is 0.

## Shutting an old host out

| Option | Verdict |
|---|---|
| A revision format that 0.7.0 cannot read | Fields of 0.7.0 read revisions too, and must go on working |
| After the commit, every datagram has protocol 4 | About 25 lines, and shuts out everything. But a host that is put back to 0.7.0 just before the commit has a copy, hears silence, takes over, and then cannot hand over to anyone. And a host that had guessed its level would cut itself off |
| **A trailing byte in `Ack`, `Survey` and `Report`, and a masked id in `Sync`** | Chosen. The switch waits for an old standby. It costs one byte in each record and each acknowledgement |
| **A new log format** | Chosen too. It stops the usual case, a package that is put back, before the host sends anything |

Ignoring an old host's reports is not enough: a primary remembers that a seat was willing, and sends it an image unasked. The model shows that with `NO_MASK`.
0.7.0 cannot know why it gets no copy, but it has an alarm for a later protocol. So it is sent an empty datagram with one.

## A plant with no revision

Such a plant has nowhere to state its level, and a new build would compile its files by new rules, get other ids, and not pair.

- Recording a revision as soon as a new host starts would end edits in place without anybody's word, and needs etcd on several machines. The commit records it instead.
- The disk tells, if a controller has run on it. An empty one asks its peers.
- That leaves an empty disk that starts first. Guessing "new" would switch the controllers of an old plant with no commit. Guessing "old" would keep a new plant's host from pairing.
  So ids of new plants begin with a mark. A file of its own would not be copied by those who copy keys by name.

One wrong guess remains: keys made by 0.8.0, a plant run from files by 0.7.0, and an empty disk that starts while no other host answers.

## What the tests found

- `spec/levels` holds in 31,308 states for three seats, and each of four rules breaks it when taken out. With four seats the search passes the depth that `scripts/model-check` allows, so that is not checked.
- The first run of the rolling test waited for `protected` while one of three hosts was dead. A controller with witnesses is rightly `degraded` then.
- Tests of the store fill the ledger with a pattern, which made a log of "format 43". A stored state now raises the format only to a level that exists.
- A drill of 18 controllers (20 and 100 ms) on 6 hosts and three CPUs rolled from 0.7.0 and committed in 26 s. All 11,073 scans were right, and the longest gap was 1.21 periods. That is one run.

## The packages, and a model tester's faults

`scripts/test-package` rolls three containers under Debian 12's own systemd from the package of 0.7.0: two hosts forward and back, then all forward, a commit and a deploy. They have etcd and TLS, an EtherNet/IP adapter, and a Modbus device behind a field that stays on 0.7.0.
It passed in all three runs, the first in 80 s. No controller started again, and neither device's value fell, with watchdogs of 5 s. The containers shared one machine, and had no real-time priority or locked memory, so this says nothing of deadlines.

`lifecycle.sh` failed twice, both by its own fault. It formatted no host, and it edited the description after the commit with no deploy. The units needed no change: three hosts that were restarted at once took turns within one run.
The test of OPC UA beside them once took the server's own certificate for the client's, since the library moves that through `rejected` as it starts. It now waits for the server to listen.

On bare processes, no write was lost and no running controller started again in these cases, bar the restarts that a power cut or a single host demands:

- Forward, back, forward and a commit, on one, two, three and six hosts, with TLS and named tokens, and with a faulted controller. A stopped and forced one stayed so.
- Empty disks and power cuts while releases were mixed, a power cut after the commit, and backups of both releases restored after it.
- 20 kills of the primary's host or of all hosts, 20 to 220 ms into `--commit`, while a client wrote. The commit stood in 11. In the other 9 it said that nothing was changed, and 0.7.0 then ran on every disk.

Two answers were wrong. The next step was always a drain, which is refused on fewer than three hosts. That is mended. And [an old host gives a false reason for refusing a resume](bugs/old-host-refuses-a-resume.md).

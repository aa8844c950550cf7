# One history, on every host

## The problem

A line had stopped in the night, and nothing said why. Takeovers and faults were in thirty hosts' standard error, calls in thirty audit logs, and trips and
silent couplers nowhere. The page's timeline began when its tab opened. And the host whose log matters most is the one that died.

## Where to keep it

| Option | Survives | A reader asks | Why not |
|---|---|---|---|
| etcd | Whatever etcd does | etcd | A plant need not have it, and a storm would land on the store that deploys need |
| Each controller's replicated state | Its three hosts | 600 primaries | The ledger's layout is fixed, each event would travel in a scan's record, and a lost controller could not tell of its loss |
| The fields | The hosts | The fields | Real couplers store nothing |
| Each host's own events, mirrored on two others | Any two disks | Every host, at each poll of the page | Replacing disks one by one needs a repair of its own. No host knows what the others have told, so a takeover would tell of each standing trouble again |
| **All of it on every host** | All disks but one | Any one host | 32 MB a host, and each host parses each event twice |

We built only the last. Events are rare beside scans, so the waste is small, and one rule does all repair: take what you lack.

Each host pulls from two others, the next in the description and the one √n further on, so the cost for a host does not grow with the plant. It goes on
round the ring past any that is down. A test tries every set of dead hosts in plants of up to ten. A pull is held for a second while there is nothing new. That gives
the speed of a push with only the token for reading, and no route by which anybody can add an event. It is also a heartbeat. Nothing
else watches hosts as such, since the protocol only watches a controller's partners.

A cursor is a place in the other host's files, and is void when that host restarts. Then all is fetched again, and what is known is dropped by its id. Vectors of versions would avoid that, but they grow
with every restart, and would need repair for a damaged line. Fetching a full history takes about a second, so we left it.

## Each event once

- An id is a process's random number and a count. A call or a revision, which several hosts may record, has a digest of itself for an id.
- A lasting trouble is a topic with a state. A new primary compares what it sees with the history's state, not with its own last look. If two hosts
  record the same change before either has heard of the other's, the reader drops the second.
- A host's topic is for one life of it. With one topic for a host, a late word of its death would have come after its next start.

## Nothing on a lane

A ring of events from each lane would give exact times, but needs an answer for when it is full, which is just when it matters. The lanes already publish
each seat's status. They now also count takeovers, handovers and each coupler's trips, where those happen, and the main thread compares two looks 50 ms apart. A count cannot overflow
in a storm, and 15 trips of one controller are one event. The price is that times are up to 60 ms late.

## Figures

On a shared and busy machine, one run each. The large plant is the reference load with `--stretch 100`.

| | |
|---|---|
| The field frozen for 3 s: 6,750 trips, and 3,000 couplers silent and back | 850 events, in three rows of `vplc events`, which took 0.10 s |
| CPU of all hosts' threads other than lanes and stores, over 15 s with that storm | 4.0 s, against 3.4 s at the idle rate |
| Idle, for each host: the main thread | 4.8 ms a second, against 3.8 before. 5.3 while it looked up each program at each look |
| The same for the API and the copying | 1.2 to 1.4 ms a second |
| A full history of 148,567 events: from a host's start to its first answer | 0.15 to 0.33 s, and 0.6 to 1.6 s with an empty disk |
| The route on that: the newest 200, 5,000, and one controller's | 20 to 42 ms, 80 to 200 ms and 80 ms. The last was 200 ms while it checked every line's checksum |
| `vplc events` on that: everything, and `--since 10m` | 2.1 to 3.3 s, and 0.05 to 0.08 s |

The idle cost comes to about 0.5 µs for each scan of the reference load, and none of it is on a lane. We did not run a storm at the true periods.

## What failed

- A test killed a host and wiped its disk just after the plant had started, and its start was gone from the history. Its two watchers had found its port closed, and were waiting a
  second to try again. A closed port is now tried five times a second, and a new host lets an operator's call wait for its first watcher.
- Stopping the whole plant recorded 577 controllers as lost. The last hosts saw the first go, and surveyed a plant that was ending. A host that is stopping no longer surveys.
- Hosts that had copied a full history stayed at 100 to 140 MB. It came faster than the writer's once a second, and a host never gives memory back. Writing after each page
  brought that to 40 to 50 MB.
- We expected a seat in the role `lost` to be enough for that event. A copy that is only cut off has the same role, and when all copies die no seat may have it. So it is only a reason to survey.

# The time of day

It must be the same in the reference run, and the C of released programs must not change by a byte.

| Option | |
|---|---|
| A routine of the host that programs call | Not replicated, and it changes `abi.h`, which is part of every program's id |
| The run's start by the calendar, plus the time of the scan | Free, but it drifts with the monotonic clock for as long as the run lasts, and misses summer time |
| An address in `%I` | It takes room from the user's map, and every plant would have to wire it |
| **The image's first line, which no reference can reach** | One more changed line in each record, only for a program that asks |

The compiler notes whether any code that can run reads it. Other programs pay one predictable branch. It is recorded as a patch beside those of links, so the checker needed no change.

Holding the time still until a slower clock has caught up would give two scans one timestamp. Half speed does not. We first converted `LDT` to `DT` and expected whole seconds, but a `DT` keeps its fraction, so
`CURRENT_DT() = DT#...` would almost never have held.

The vendors' names are Structured Text in `library/clocks.st`, and each is added only to a program that mentions it. The two TwinCAT blocks shared a helper at first. That broke
a program with a `TIMESTRUCT` and an `NT_GetTime` of its own, as a plant that came from TwinCAT may well have.

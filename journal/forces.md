# Forces, backups and patching

## Where a force lives

A forced output that snaps back at a takeover moves a machine that someone has their hands in. So a
force must be held by the standby before it acts, like everything else that a scan depends on. The
options were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| A client that writes the value again and again | The program overwrites it within the scan, and it ends with the client |
| A table in the host, sent to the standby by its own message | A second kind of replication, with its own loss, order and undo |
| A mask as large as the image | It doubles what is compared, shipped and stored, for a handful of forces |
| Compiling a test into every assignment | It alone would hide the program's own assignments from it, but every scan pays |
| **A table in the ledger** | Chosen. It is shipped, undone and stored by the code that does so for all state |

The table made the ledger 2 KB larger, from 5,120 to 7,168 bytes. Unchanged lines are never shipped, so
an empty table costs a scan two tests of one byte.

Most of an entry is the tag's name. The first plan was to find the name from the place, but located
variables overlap: `%IW4` and `%IX4.0` can both be declared, and a list must show what was typed.

The lane, not the API, decides whether the table is full. Otherwise two clients could both take the last
entry. A refused force is not remembered by its id, so a repeat is not confirmed as if it had been made.

## What a start from disk does

It drops all forces. The person who set one is no longer watching when a plant is powered up days later,
and the program may have changed, which moves the places. A stop and start of one controller keeps them,
because that is part of the same piece of work.

## What the checker sees

Each scan reports its whole table, not the changes to it. So the reference run and `vplc replay` keep no
state about forces, and a discarded scan cannot leave one behind. The price is that the checker does not
notice a force that was lost: `tests/sim/force_test.cpp` and the end-to-end test look for that. While a
controller has forces, its count is not compared with the machine's, since either could be forced.

One in ten of the simulated clients' calls now sets or releases a force. With that, 2,000 histories of
each of the five families passed.

## The backup's format

A raw image fits one build of one program. JSON would need a second notation for times, enumerations and
strings. Assignments in Structured Text need neither, and the compiler's lexer already copes with
comments, line ends and letter case. The closing `;` shows a file that was cut off inside a number.

## A rolling restart

A drain was first forgotten at a restart. But a patch often takes several reboots, and each would have
pulled the controllers back onto a host that was about to go down again. Now a file marks it.

In the simulator (`tests/sim/drain_test.cpp`, 2 ms, ten seeds) the longest gap of a rolling restart was
1.017 periods, with no claim. Three runs of `vplc drill --rolling-restart` on a machine that was busy with
builds, for `vplc generate --hosts 6 --controllers 2ms=24,10ms=30 --stretch 10`:

| Run | Handovers | Trips | Longest gap at 20 ms, 100 ms | Unplanned takeovers | Degraded scans | Longest drain |
|---|---|---|---|---|---|---|
| 1 | 107 | 0 | 1.36, 1.03 periods | 1, before measuring began | 1 | 557 ms |
| 2 | 108 | 0 | 1.16, 1.03 | 0 | 0 | 516 ms |
| 3 | 109 | 0 | 1.37, 1.03 | 3 | 3 | 877 ms |

These gaps are the longest of any cause, so they only bound a handover's. Those over 1.3 periods ended in
an unplanned takeover. The third run's came within about 0.1 s of each other, between the first host's
restart and the second's drain. Whether returning controllers or the busy machine caused them is not known.

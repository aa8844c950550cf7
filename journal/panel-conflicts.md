# One rule for panels that write the same value

## The problem

Release 0.7.0 had two rules for a delayed setpoint: one for the same address through another host, and one for other addresses. The second exempted a write that repeated a value, kept a beat or followed three prompt requests. Each exemption let a delayed write through, and so did two connections of one panel to one host. A test showed the last as an expected failure.

## Options

`spec/panels/setpoints.pml` has three connections, four requests and takeovers. It checks that no write overwrites a later one, and that a repeat is made unless the value has changed again.

| Rule: refuse a change if, since this connection's last answer, | Result |
|---|---|
| another address has written the value | Overwrites a later write of the same panel |
| another connection has changed the value | Overwrites a later write that found its value in place. An operator who confirms 80 is then undone by an old 50 |
| another connection has written the value | A panel that writes in a cycle keeps out every repeat |
| another connection has written it, or for a repeat, has changed it | Both promises hold. Chosen |

The second was the first proposal. An existing test ruled it out before the model did: it writes the same later value twenty times.

One test had to give way: it demanded that two connections of one panel may write a value in turn with no exception. To a host that is the very same as the delayed write of the expected failure, so each must now repeat once, or poll.

What stays is a repeat that is itself held up, while another panel writes the value that is already there. No rule can refuse that and also let anybody past a cyclic panel.

## Where the state lies

The ledger has one place for each address, and no room for a connection. Giving its fields new meanings would have needed a gate. Instead only the primary keeps the table, and a new primary takes the time of the last panel's write for a change of everything. That costs one needless refusal after a takeover, on a connection that has had no answer since. It also closed two holes: a fresh copy had known only each address's last write, and the 33rd place pushed out the first. Now the two oldest entries merge.

The limit of 10 s went too, since the rule for one address had none.

## Mixed releases

The ledger's fields are filled as before, for a successor of 0.7.0. A new host sends 0 for both of the old flags, and a new primary ignores them. Either way more is refused than in 0.7.0, and nothing more is made. A stop is never judged.

## What a primary cannot know

An outside check saw an older write accepted, 1.09 s into a deploy of a new period. Its record is lost, so the whole path was read, from the socket to the scan.
The first suspects were cycles and periods. They were wrong: the rule compares only times, and a live change keeps its primary and its table.

| Way | Verdict |
|---|---|
| A new run: a resume, a restart or a rebuilt controller | **Reproduced.** The ledger's note of the last write is on no disk. The same check saw a deploy rebuild a controller that only seemed halted, and a write waits a second for a primary. [A later sweep](bugs/older-write-replaced-a-setpoint.md) found no other way |
| One value at two addresses, as a word and one of its bits | **Reproduced.** The table goes by address |
| The primary's calendar is set back between its offer and the write | Found by reading. The panel's last answer then seems later by the step |
| A takeover, a move, a fresh copy, a full table, a scan that faults | Each already stands for a change of everything |
| A deploy gives the value another address | No harm. A write to the new address was sent after the deploy, and so after the other |
| Two connections draw one number | One pair in two thousand million |

The rule is now that all which a primary cannot know counts as written. The beginning of a run counts as a write of everything, a write counts at each address of its bits, and a call whose offer is older than a step back of the calendar is asked for again.

Going by places in memory instead of addresses was rejected. A block of registers lies scattered there, and one span for it would make two panels that write other values in a cycle refuse each other for good.

All else that counts in periods was read for the same mistake:

| Part | Verdict |
|---|---|
| Presses | **Wrong, and mended.** The longest press was counted in the description's period, which is not the one in force during a deploy. A slow task could then miss a press that was confirmed |
| A call's time to enter a scan, and the status and metrics | The same mistake, and mended |
| The age of a disk at a resume | **Wrong, and mended.** Cycles were turned into time by the next run's period. After a deploy of a tenth of the period to a lost controller, disks that were 30 s old passed for fresh, and could hide a stop |
| Repeats of calls, forces, MQTT commands | They go by ids, places and times |
| Links | They carry their sender's period |
| Streams | They go by the description's period only for their patience |
| Captures | The page's axis took one period for all scans. It now goes by each scan's own time |

# One order of commands, and a list of presses

## The problem

Model testers found about thirty bugs in buttons and stops of 0.8.0, most with no fault at all. They had three causes.

1. Each protocol decided for itself what a stop is. Only a list in the primary's memory ordered a Start and a Stop, so a resend or a takeover lost the order. MQTT and OPC UA had a second queue in front. One record had 56 Starts after a later confirmed Stop, in 6,298 pairs.
2. Three buttons shared one timer in 18 bytes of the image. A stop replaced what was there, pauses included, and no disk or deploy kept it.
3. A press was one value for all tasks, so the host had to guess its length.

[Three rounds](presses.md) had added cases to that design, so it was replaced.

## The order

| Design | Verdict |
|---|---|
| Keep presses waiting in the primary, and withdraw one whose caller has gone | A frozen or cut-off relay withdraws nothing, and a takeover still loses the order |
| Compare the time of sending with the time of the stop | Hosts' clocks differ, and an id that a client has fetched carries no time |
| Every stop changes `Ledger::stop_mark`, which each id already names. Chosen | No format changes, and it is the rule that `vplc start` has, which `spec/stops` models |

The primary's host sorts each write by the bits that it sets, so a structure, a block of coils and an MQTT command come to the same. A press that finds another is turned away, and its relay repeats it. A force no longer waits for a press at all: it ends a press of its own tag.

What had to be added against it:

- **A stop that is written in a cycle** would refuse every start. From its third time it is idle, if it changes nothing. A panel's host still counts that series, since only it sees the connection. The primary counts it for all other clients.
- **A client's own stop** must not refuse the start that it has queued behind it. The MQTT node and `vplc-opcua` date a start by its arrival, and name the mark of their own last stop, which does not refuse it. They name none if another client's has come before that one, and since the start arrived. Dating it by the answer to that stop [failed in a stall](bugs/stall-makes-a-start-seem-new.md). So the answer to a stop names its mark and the one before it.
- **The published status lags by up to 10 ms,** so an id that was fetched just after a stop's answer had the old mark. That answer now waits for the status.
- **The kernel dates a request up to 20 ms late,** so a start that came just before a stop passed for later. It now counts as 20 ms older, and a stop is answered no sooner than that after its scan.
- **An HTTP write counts as sent when it arrives.** `vplc start` goes by the connection's last answer. For writes that would refuse the first start on every idle connection after any stop.

A stop by MQTT or OPC UA keeps its place for 250 ms, so that a setpoint and a stop still come in order. Then it is sent beside the write in flight, and the rest is dropped. Making that rest afterwards was rejected, since a start that nobody has declared could be in it. Only declared setpoints are kept.

## Panels' setpoints

The table of writes went by Modbus addresses and had 32 entries. It now has an entry for each variable that a panel can write, and every client's write enters it. The primary allocates it at its first write. The tickets of `write_order.hpp` stay apart: they cover every variable, and order calls that were given up.

A repeat used to give way only to a change, so that a client which writes in a cycle kept nobody out.

| A repeat gives way to | Verdict |
|---|---|
| Any write but the third or a later one of a series | Built first. It lost an operator's third entry of one value. We had thought that no rule could do better, but that holds only if every write is answered at once |
| Any write | A quick cycle keeps every repeat out: `setpoint-every-write` |
| Any write, and the cycle's writes wait while the refused panel has its turn. Chosen | A write that waits is not confirmed, so none is lost. It changes nothing, so the machine does not notice |

The first turn lasts 0.4 s, which a panel's write can wait within its second. A panel that is slower gets a longer turn after its second refusal, in which a cycle's writes are refused at once. At first they waited, and [held up the commands behind them](bugs/turn-holds-up-later-commands.md). A block that changes another value in each cycle never waits, since it may carry a heartbeat. It can now keep a repeat out, which it would have overwritten in its next cycle anyway.

## Where presses lie

| Place | Verdict |
|---|---|
| The 18 bytes of the first line | No room for a timer for each button, or for a fourth stop |
| Hidden variables for each `momentary` tag | It needs a deploy, and MQTT may pulse any BOOL |
| The 320 bytes of the ledger that noted panels' writes for release 0.7.0. Chosen | 38 presses, each with its own phase and age |

Release 0.8.0 writes to those bytes, and knows no list. So the list has the clock of the scan that last kept it up, and counts only in the next. The first line still gets a timer that 0.8.0 can follow, and a new primary takes its presses from there. Before the commit a stop in a halt is therefore kept, but answered `unknown`. One that [would be owed to a running program](bugs/owed-stop-is-lost-in-a-handover-to-0.8.0.md) waits outside.

A deploy takes each press to its new bit by the plan that carries the variables. A restart with another program has no such plan for variables that are not retained, so a kept stop then makes the controller begin stopped.

## Each task's own view

Under rules 0.9 each slow task has a line at the image's end, which the primary patches. The compiled code exchanges those bits before and after the task. So the compiler need not know the buttons, `momentary` stays out of the program's id, and the same list serves old programs, which simply have one view.

With one view, a second Stop must wait until the slowest task has seen the first begin and end, which takes up to two of its intervals. A task that follows a pointer could be given every press only by stretching it for all. Both end with the first deploy after the commit.

A tag's meaning is not part of the edition. A primary whose host is behind refuses what could be a press instead.

## What it costs

- A start that races a stop of any tag of its controller must be repeated, and any stop cuts a press for a slow task short.
- A press that waits has no place in a queue, and is repeated after 20 to 250 ms. Each attempt is a line in the audit log.
- A press for a slow task is saved twice. A stop's answer comes up to 20 ms later.
- A scan with no press tests two bytes more for each slow task. The stored ledger has 325 bytes more, under a tag that 0.8.0 skips. `/v1/exposed` has `stop_value`, and a call for an id may have `Vplc-Waited`.
- The timer in the first line stays, for primaries of 0.8.0 and for their recordings.

## How it was checked

The testers' own loads ran again on three and four hosts, under kills, cuts, outages and deploys. In 280 s of one, 1,573 presses were confirmed and 313 pairs of a Start and a Stop were ordered, with none lost, doubled or out of order. A second ran for 120 s on all four protocols, and a third through changes between 0.8.0 and this release. Neither found anything.

## What is left

- A third stop value in a row that changes nothing is taken for a cycle, even if an operator gave it. A start that races only that one is made.

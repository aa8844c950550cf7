# Round trips as proof of a device

Arriving inputs passed for proof that a connection was open and that its inputs were fresh. Model testers broke both.

## Whether a multicast adapter's connection is open

[Its inputs go on for any scanner.](bugs/multicast-hides-a-dead-connection.md)

| Option | Why not, or why |
|---|---|
| A new connection after any long pause in sending | It covers a stall, but not lost packets |
| The status in ListIdentity | OpENer's stays at "run" for good, and it may be another owner's |
| The Connection object's attributes | Adapters need not have them |
| A Forward_Open that is faulty on purpose | Adapters may name the fault before they look for a duplicate |
| The same Forward_Open again | Chosen. An open connection gives "duplicate", on which replacing a connection already relies. If it has ended, the answer is the new connection |

It costs each multicast adapter that has outputs one short TCP session a second, in the thread's leisure, and the adapter may count the refusals.
The first build tripped the adapter 3 s after each takeover: a successor that hears multicast inputs had never needed to announce its address, so the answers went to the last primary. It now sends ARP before its first call.
An adapter that answers neither the call nor a ping three times in a row trips. One that [only has no room for a session](bugs/full-tcp-table-trips-a-multicast-adapter.md) does not. It has an alarm, and is not called safe meanwhile.
If the answer that opens a new connection is lost, the adapter counts as in service until that connection times out, after 10 s. [No "duplicate" proves anything in that time](bugs/lost-grant-passes-for-the-old-connection.md), unless a takeover comes too, since a successor does not know of the lost answer.

## The age of inputs

The numbers of packets [capped and lowered the delay](bugs/queued-station-serves-on-old-inputs.md) that pings had shown. Now they only ask for a ping, and bound by how much one may raise the delay.
An inherited connection, and any of a station, has no such bound until its first answer.
A station's start-up gives its first delay. Each later call of it can only lower that, since a station may be slow over a call.
A queue that empties is now seen one ping later, which is 25 ms.

## One driver for an address

[A removed device and its successor both wrote.](bugs/removed-device-writes-over-its-successor.md) Ending the removed one's debt would leave on any outputs that the successor lacks. Waiting in the deploy would not cover a rollback that runs by itself.
So the primary serves the successor only once the removed one has had its safe values, or its 10 s. That wait is the cost, and comes only if the device was silent or refused.

## Batches on loopback

A filter on `lo` would touch all of a machine's local traffic, and needs rights that a drill may lack. So each frame has its own call there. Devices beyond a card keep their batches. The cost on loopback was not measured.

## The soak

`tests/open/cases/stock_devices_agree_with_vplc.py` draws queues, losses, cuts, deaths, drains, stops, reboots and re-added devices from a seed, beside a second scanner. It judges vplc's word by what mock devices have had.
CI runs one round of nine faults. `SEED` and `ROUNDS` give others. It counts no latched pulses, and its queues come at once and do not grow.

## What a soak with no standby flagged

A soak with `standbys = 0` flagged outputs that went back or were old, and wrong counts of pulses. Release 0.8.0 gives all three too, and the checker was at fault.
The outputs all came within 3 s of a `vplc resume`, which goes on from the last saved scan. The pulses came quicker than one in two periods, so the program's queue of them grew.
With slower pulses, 52 faults left one wrong count, which was not traced.

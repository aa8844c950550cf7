# EtherNet/IP: who owns an adapter after a takeover

An adapter has one exclusive owner, and takes no other until that connection has timed out. The timeout is also what faults its outputs.
So the lease that is enough for Modbus TCP is not enough here.

## Two takeovers

Both are built. `docs/ethernet-ip.md` has the table of runs.

- **Reopening under a shared identity** (`originator = "host"`). All hosts use one vendor and originator serial number, since OpENer keeps a dead owner's
  outputs for that identity. The connection's serial number comes from the IP address, so a host closes only what was opened from its own address.
  60 faults gave 120 timeouts, one for the fault and one for the move back, each after about 8 periods. Every `stay_safe` adapter needed a reset.
  It remains because a field, and any lost connection, need the same code.
- **Going on with the connection** at an address that moves. At 20 ms, 240 faults lost no connection. It is what `vplc check` asks for.

At 10 ms, while the machine's load rose to 125 on 32 cores, OpENer kept its connection through 120 faults, and the mock beside it lost it three times while driven.
Before the first loss, its inputs had stood still for five periods, so the likely cause is a stall of the mock, which is Python at ordinary priority. That is not proven.
OpENer ran with a tick of 1 ms in place of 10, and with a log added to its sample application.

## Moving the address

| Option | Why not |
|---|---|
| Add it to the interface, as keepalived does | A frozen or killed process cannot take it off, and its kernel goes on answering ARP. Lifetimes of addresses are in seconds. Not built |
| The same, with a BPF filter that drops ARP after the lease | It needs a map that is written every scan, and the filter for late outputs has no state. Not built |
| Raw sockets for everything | Forward_Open needs TCP. Not built |
| **A local route that only TCP and UDP match**, transparent sockets, and ARP from the process | Chosen. ARP has no IP protocol, so the kernel never finds the address its own. The process's ARP carries the lease as any output does |

A gratuitous ARP alone was the first design. Linux with `drop_gratuitous_arp` then kept sending inputs to the dead host. So a driver whose inputs are overdue also asks for
the adapter's address in the originator's name, which RFC 826 makes the adapter learn from. The first test of that passed without it. A capture showed why:
the successor answered a question that it had queued as a standby. That answer is true and under the lease, so it stays, and the test now restarts the standbys.

## Sequence numbers

A successor knows a number that is some periods old. A jump of a million works with OpENer, but real stacks may bound it. So the driver never sends more than one packet
ahead of the RPI: new values borrow the next packet's turn. That bounds what a predecessor can have sent.
At first the jump was fixed, at 28 with the defaults. But the number is replicated only with inputs, so two successors in a row could begin from the same one, and the adapter ignored the second.
Now the number is noted with its scan. A host sends only under a scan's lease, so the scans since then bound the packets of any number of hosts. The usual jump fell to 10 or 15, and no longer grows with `watchdog`.
A number computed from the cycle alone would jump in every scan, which adapters count as lost packets.
The other choice, sending only on the RPI's grid, would add up to an RPI to every output.

## Safe values, not the idle bit

Idle makes an adapter take its own idle action, which may be to hold. `safe` is the user's word, so it is sent in run mode.

## What counts as safe

At first two sent packets did. With only the outputs lost, `vplc stop` then said that a running motor was safe.

| Evidence | |
|---|---|
| Read the output assembly back over TCP | It takes a round trip, and not a timeout. But it needs explicit messaging and a session, and no hardware was at hand to show what adapters answer. Not built |
| Close the connection | That is answered, but ends the inputs too |
| **The adapter outlives its timeout while it is sent only `safe`** | Chosen. It needs no message, and takes 200 ms with the defaults at 20 ms. A successor begins the wait anew |

A connection that has never had the program's outputs counts at once, since the manual has the fault and idle actions set to match `safe`. Proof would take the first timeout of 10 s, after every trip.
Changing outputs can have no such evidence: it shows that some packet came, not which. So the trace calls them `sent`. The watchdog still goes by what was sent, which is enough, since an adapter that drops its outputs ends its connection, and that trips it.

## EDS files

A host parses a revision's description again, with no files beside it. Shipping EDS files as sources would have touched the revision's format, the cache's key, backups and
every comparison of descriptions. `read_text` appends them to the text instead, and all of those follow.

99 public files and versions of files were tried, from the GitHub repositories ME-Catalyst/GreenStack, omidbimo/eds_pie, AGSweeney/EthernetIP-Scale and EIPStackGroup/OpENer.
Two thirds are Murrelektronik's, and the rest include Schneider Electric's and Hilscher's. All parse. At first 69 gave a connection. The wrong guess was that a
configuration holds only numbers: 16 have text. Now 85 do. One needs its sizes in `parameters`, and 13 offer no connection that vplc can use, such as only multicast ones.
Only OpENer's file has been checked against its adapter.

## Checks

- Each of these made a test fail: no jump, no deadline on outputs, no check of the connection's id, rules that match ARP too, and no question to the adapter.
- The fuzzers ran 1.3 million EDS files, before texts were added, and 59 million packets, and found nothing.
- Of the device thread's time at 2 ms, 38% is `ppoll` with its sleeps, and 32% is `sendmsg` with the virtual switch. Reading inputs only when a packet is sent would
  save wake-ups, and age inputs by up to an RPI. [The cyclic path](cyclic-path.md) now reads them just before each scan.

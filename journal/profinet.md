# PROFINET

## The trial

The question was whether a second host can carry on a plain PROFINET connection, with no System Redundancy, so that the device notices nothing. **It can.**

The device was the sample of p-net 0.2.0 (rt-labs, GPL), in a network namespace behind a bridge. A throwaway controller in Python found it by DCP, gave it an address, connected, wrote a parameter, and exchanged data with its echo module every 8 ms, in real-time class 2 with the advanced start-up. That took 2 to 5 ms.
After 60 frames it fell silent on one port of the bridge and went on from another, with the same frame id. The controller's MAC address was one of its own, which neither port had.

| From the second port | Hold factor | Frames missing | Runs | Result |
|---|---|---|---|---|
| The same MAC address, and the counter by the time | 3 | 0, 1 and 2 | 3 each | Kept |
| The same | 3 | 3 | 3 | The device ended the connection |
| The same | 6 | 4 | 3 | Kept |
| The same | 6 | 6 | 3 | Ended |
| Another MAC address | 3 | 0 | 1 | Ended |
| A counter 8 cycles back | 3 | 0 | 1 | Ended |
| A counter 40 cycles back | 3 | 0 | 1 | **Kept** |
| A counter 100 cycles ahead | 3 | 0 | 1 | Kept |

Where it was kept, the echo of the first new frame reached the second port 6.9 to 7.5 ms later. So the bridge learns the address from that frame, and the pause is only the takeover's own.

- **What limits it** is the hold time. A pause of three cycles passed at the usual factor of 3, with no margin, and four did not.
- **The device refuses only counters of the last 128 ms,** since it takes any step forward of up to 61,440 in 65,536. So the counter fences no primary that was frozen for longer. The lease and its filter for late frames must do that, as for Modbus.
- A successor needs the MAC address, both frame ids, the counter's origin, and for alarms their references and sequence numbers. Cyclic data needs no IP address.

An earlier trial had timed out at the end of the parameters. p-net ends a connection if no port has a speed that it knows, and a virtual cable reports 10 Gbit/s. Its Linux port was changed to report 100 Mbit/s, and its sample to update the echo every millisecond. The stack itself was unchanged.
The first guess after that was that all takeovers failed, since the sample's echo came only every 100 ms.

## The driver

`src/device/profinet` follows the driver of EtherNet/IP, and adds no life cycle of its own. These were the choices.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Whose MAC address | One for each controller, from its name | One for each station, from its IP address, could never collide, but doubles what every switch must learn |
| Whose IP address | Each host's own. Only the start-up and reads of diagnoses use it | A moving one, as for adapters, needs a spare address and ARP, and cyclic frames need neither |
| Which port | The one that the route to the station gives | A key would have to be stated for each host |
| The successor's counter | The last one, plus the most frames that the leases of the scans since then allowed. A frame counts for one cycle, or for less if a jump could pass 1.92 s | The trial's counter by the time needs an origin that hosts share. Scans are the only time that they do share |
| Fencing | The lease and the kernel's filter. A successor waits for the old lease, as with Modbus | The counter refuses only 128 ms, so the early start that adapters get is not safe |
| Alarms in a takeover | No state. An alarm bears the number of the last answer that the station has had, and the answer takes the next | Replicated sequence numbers would be up to a scan old, and a wrong one ends the connection |
| Diagnoses | The whole list is read anew, by a call that needs no connection | A list that is kept from alarms would have to be replicated, and misses what came before the connection |
| A bad status | The station trips, and the connection stays | A new connection would drop the outputs to the fault action, and hide the diagnosis that says why |
| A module that is plugged | A new connection | Parameters for one module need a second start-up, for a station that is out of service anyway |
| The end of a connection | An error frame | `Release` needs the connection's UUID, which is 16 of the 40 bytes that a successor gets |
| A standby's test of its way | Ping | DCP's Identify goes to every station of the network, and routine tests would send some thousands a second in a large plant. For Get, p-net serves one MAC address at a time. So no test shows whether a standby's port passes the second MAC address |

The input frames' id is drawn for each connection. A successor that has inherited an ended connection then hears nothing, and never takes the inputs of a later one whose modules it has not checked.

**A mistake that a capture showed:** the first read of diagnoses began during the start-up, on a second socket at port 34964. The kernel gives a station's datagrams to the newest such socket, so the start-up could lose its answers. A station now has one socket at a time.

## Runs against p-net

The station was the trial's, with its echo module and a digital one. Three hosts ran in network namespaces on four CPUs of a machine whose load was 50 to 85. The period was 20 ms, the cycle 8 ms, and the timeout 160 ms. The rig is `StockLine` of `tests/e2e` with p-net in the cabinet, and stays outside the repository with it.

| Run | Result |
|---|---|
| 49 deaths and 51 drains, twice, with 145 and 141 changes of writer | No new connection, no trip, and no outputs or counter that went back. [The pauses](../docs/internals/measurements.md#profinet) |
| 49 freezes, 23 of them inside the call that sends, and 51 cuts | The same. No frame came from a primary in the 100 ms after it woke |
| The sample's process alarm and its diagnoses, with three deaths among them | Each alarm was answered on the one connection, and each new primary showed the diagnoses |
| It marks its frames as a backup's, ends the connection, or is killed and started | Each tripped it, and it came back by itself |
| Another name, another `device_id`, another submodule of a port, a slot that it lacks, a record that it lacks, and two stations of one name | No frame with outputs, and the alarm named the cause |
| A module id that it does not know, or a known one with other sizes | The sample plugs in whatever it is asked for, so it reports no difference. It refused the record, or never said that it was ready. No outputs either way |
| A record of 3,000 bytes, in three fragments | It put them together, and refused the index |
| A new period by a deploy, and then a death | One connection |
| Hosts with only the three capabilities of the unit | It ran. Without `CAP_NET_RAW`, the alarm names that |

The longest pause, 70 ms, was in a drain, whose median is 14 ms. It was not traced, and may be a stall of the machine: the second run's longest drain took 15 ms.
With the driver changed to ask for it, p-net also reached cyclic data by the start-up from before PROFINET 2.3. The fallback from one start-up to the other has met no station that needs it.

`tests/e2e/devices/test_profinet.py` fails if the counter does not jump, if frames have no deadline, if a bad status or a difference of modules is ignored, or if a deaf primary stays. `fuzz/profinet_frame.cpp` ran 1.6 million inputs with no finding.

## What a model tester found

| Finding | What was done |
|---|---|
| A replaced station stayed down for 25 to 46 s, since the kernel's ARP entry had the old MAC address | The entry is dropped once a station has been given its address, or has another MAC address than before |
| A mistyped `address` was given out though a host had it | The kernel asks by ARP first, and an answer from another MAC address within 200 ms is an obstacle. A raw socket for ARP was not needed. A simulated station's port answers ARP with its own MAC address, so there it now begins with its address |
| One deploy gave a station that was in service a new address, and p-net never connected again | A deploy knows a station by its name too |
| A primary that can receive but not send trips its stations | [Open](bugs/mute-primary-trips-its-stations.md) |

## 300 stations on a host

[The drills on a quiet machine](../docs/internals/measurements.md#profinet) held. Two more ran on four CPUs of the busy one, with all 20 primaries on one host, and six kills of it in a minute.

| Period, cycle | Load of the machine | Verdict | Longest gap | Misses | Trips |
|---|---|---|---|---|---|
| 40 ms, 32 ms | About 60 | Held | 1.94 periods | 0 | 0 |
| 10 ms, 8 ms | Up to 140 | **Late** | 5.06 periods | 411, all in two stalls of 12 and 14 ms with no kill | 0 |

## On the release

On 20de80ff, p-net at 8 ms kept its one connection through 49 deaths and 51 drains, at a period of 20 ms. The longest pauses were 35.8 and 14.5 ms. It kept it through 20 freezes too, and no primary sent a frame after it woke.

# The cyclic path to stock devices

An EtherNet/IP exchange cost a host 36 to 62 µs, so the reference plant's 1.9 million a second would have needed 70 cores or more. Each adapter had a socket, each of its packets woke the thread, and each wake-up stepped every driver and polled every socket.

Most figures are from four CPUs of a virtual machine with a load average of 60 to 170, whose compilers emptied the caches between two wake-ups. Only ratios within a table mean much. One section has a quiet machine's.

## The roofline

`frame_costs` wakes every 500 µs and handles 15 frames of 56 bytes. These are µs a frame, from three runs, of which two ended early.

| Way | Sending, to a card alone | Through a bridge to a socket | Receiving |
|---|---|---|---|
| UDP, a call for each | 2.9 to 3.5 | 5.9 to 6.9 | 0.6 |
| `sendmmsg`, `recvmmsg` | 2.3 to 3.1 | 5.1 to 7.7 | 0.8 |
| Packet ring | 1.3 to 2.3 | 4.2 to 7.6 | 0.1, after a copy that the sender pays for |
| AF_XDP, copying | 0.9 to 1.5 | 3.3 | Not probed. It is a ring too |

**A wake-up takes 19 to 24 µs,** as much as seven frames. The wrong guess had been that system calls are dear: batching them gains half a microsecond a frame.
In a drill, over half of a frame's cost is the virtual switch and the adapter's kernel, which run in the sender's time.

With two wake-ups for 15 adapters, the limit over UDP is 5.1 + 0.8 + 2.9, or about 9 µs through a bridge and 6 µs to a card. AF_XDP would make that 6 and 4.
It was not chosen. It passes the filter that holds back late frames, and the firewall, and it would need its own ARP. A packet ring keeps the filter, but gains only 1 µs. `device::Frames` is where either would go, as would a protocol over raw Ethernet.
So a drill cannot show an eighth of the old cost, which would be 5 µs.

## The design

- One socket serves a controller's adapters, which are rows of a `Table`. An `Outbox` sends a step's frames in one call for each deadline. The socket's stamp and the alarm for late bytes are then set once a scan.
- Inputs wake nothing. They are read at every step, and one step comes a tenth of a period before each scan, or up to a tenth earlier if the thread is awake anyway. The kernel's time of arrival keeps silences and lags exact.
  An adapter with a `latch` is read at once, since a handover would lose the pulses that wait unread.
- The lane does not ring for routine orders. The thread finds them when they are due.
- A thread steps only the controllers for which something has come, and a step visits the addresses only during a test or if they are names.
- A test of the paths opens two connections in a step, so other controllers' outputs wait for no more than those. Sessions never block, and are still on the same thread.
- A scan's first packet leaves at once, and repeats keep time with it. Before, an extra packet left a debt, and with the RPI equal to the period that was never repaid: each later output was up to a period late, at a time of its own.

Reading the inputs as the outputs leave would save one of the two wake-ups. It was not built, since it would age every input by a quarter of a period more.

## What each change gains

The device threads' µs for an exchange, with 300 simulated adapters at 10 ms on three hosts, in `vplc drill --ethernet`. Each row is three runs of 2 s, in turn with the others.

| | µs |
|---|---|
| Before | 34.3, 39.6, 44.2 |
| One socket, and repeats that keep time, with none of the five below | 35.1, 41.2, 43.9 |
| The second row, and inputs wake nothing | 23.3, 24.6, 25.4 |
| The second row, and only due controllers are stepped | 32.5, 33.5, 35.2 |
| The second row, and addresses are not visited | 36.2, 37.2, 37.5 |
| The second row, and no ring for routine orders | 39.6, 39.7, 39.9 |
| The second row, and `sendmmsg` | 37.8, 43.9, 46.4 |
| **All** | **12.9, 17.6, 17.9** |

The last two changes gain nothing that these runs can show by themselves. At 2 ms, one pair of runs with 45 adapters gave 37.9 and 20.1.
The aim was 0.3 of the old cost, and the medians give 0.44, which is twice the limit. Of what is left, 44% is `sendmmsg` with the switch, 26% the driver's own code, 8% `recvmmsg` and 10% waking.
The driver's share is cache misses, spread over some forty functions. A table that held each connection's few hot fields side by side would be the next step.

### On a quiet machine

These are the same drills on a virtual AMD EPYC of 32 cores that ran nothing else, alternately with the drivers of 9ec371a1. Those are 0.7.0's with the proofs of outputs and inputs, since 0.7.0 itself has no simulator. Other tenants held the CPUs for 18 s in the old build's second round, and for 738 s in the new one's.

| µs an exchange | Before | After |
|---|---|---|
| 900 adapters at 10 ms, through the switch | 69.1, 60.7, 59.9 | 21.1, 24.3, 18.1 |
| The same on loopback | 54.7, 71.2, 47.6 | 13.0, 55.3, 11.4 |
| 315 adapters at 2 ms, through the switch | 51.9, 57.5, 45.3 | 19.0, a collapse, 17.7 |
| 300 Modbus devices at 10 ms | 72.3, 107.1, 63.6 | 66.0, 122.8, 56.0 |

So the undisturbed rounds give 0.30 to 0.31 at 10 ms through the switch, 0.24 on loopback, 0.37 to 0.39 at 2 ms, and 0.88 to 0.91 for Modbus.
With none of the five changes an exchange took 48, 55 and 45. Each alone gave: no waking for inputs 24, 28, 25; only due controllers 38, 39, 37; no visits 42, 43, 44; no ring 46, 46, 45; `sendmmsg` 44, 48, 45.

Four deaths among the 900 adapters gave gaps of **2.16, 2.21 and 2.22**, with no trip and no wrong value, so two periods are missed.
**3,000 adapters of the reference mix on ten hosts did not start, in any of three tries:** most hosts did not answer. [A later page](stock-plant.md) traces that.

## Modbus

Three requests cost 75 µs before and 74 after in one pair of runs, and 83 and 72 in another. The kernel's TCP sends take 48% of that, receiving 5% and waking 14%, so the limit is about two thirds of the old cost.
The rest is spread thinly over the driver. A real gain needs fewer packets: function 23, or requests that are sent together, which many devices do not take. Neither is built.

## Two periods through a death

The guess was that the successor's wait of 1.4 periods sets the gap, and that sequence numbers would remove it. `spec/fence` shows that they may, in 3.5 million states with no clock at all, and four variants break it.
The old primary's ARP can still draw the address back while its lease lasts. That was so before, since a successor announces at once, and it announces again when inputs are overdue. `lease-arp` shows that no old announcement comes after the wait.

But without the wait, deaths of a host with 300 adapters at 100 ms still gave gaps of 1.96 to 2.04. A standby waits 0.35 periods for a late scan, and a little more on a slow lane, so the wait had nearly ended by itself.
Skipping it pays only if the primary gives up, as when it is cut from the adapters, or if deaths come to be noticed sooner. A planned handover keeps the wait, since earlier outputs would only lengthen the next gap.

The worst death comes just before a scan's outputs, so the gap is two periods and the time to notice, less the time from a scan to its outputs.

| Option | Gap, by that sum | |
|---|---|---|
| Outputs at 0.5 periods, as before | 1.96 | No room for a takeover's own work |
| **At 0.65, if a controller has only adapters** | 1.81 | Chosen. Each output is 0.15 periods later. A Modbus device needs that time to answer |
| Notice a death sooner | Less by as much | Every stall would move more controllers |
| The standby repeats the held scan's outputs when the next scan is late, under the next sequence number | About 1.6 | Not built. It needs a model of its own, and a driver on the standby |

| As built | Longest gap | Trips |
|---|---|---|
| OpENer, with a tick of 1 ms, at 50 ms: four plants with 25 deaths each | 1.81 to 1.82 | None, and no connection was lost |
| 900 simulated adapters on three hosts at 100 ms, 3 deaths | 1.87 | None |
| 300 at 10 ms, 4 deaths | **4.24** | None |

The machine stood still for up to 30 ms at times, so the last row shows nothing but that. A first try of 100 deaths with OpENer at 20 ms ended early and lost its figures: stalls had moved the controller three times in a second, and after the next death no host took over. That is [a death after a stall](bugs/kb20-stall-then-death.md#with-stock-devices), as in 0.7.0.
With the RPI equal to the period, inputs were up to 3.7 periods old across a death, since a successor's first scan has those of the scan before.

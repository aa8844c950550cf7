# A whole plant of adapters

3,000 adapters of the reference mix on ten hosts [did not start](cyclic-path.md#on-a-quiet-machine): the hosts stopped answering. The question for a machine of 32 cores was whether they start and outlive 20 kills, and if not, which threads run out of CPU. `bench/stock_plant.py` prints the cores of each kind of thread, the device threads' wake-ups and the TCP connections, while a drill runs.

## What the trace showed

The hosts did not answer because their real-time threads left no CPU for the API. Four things made those threads' work grow as soon as anything was late. With 225 adapters on four CPUs, the old build never recovered from its first kills, and had 5,000 trips.

| Cause | Rule now |
|---|---|
| One packet that was a fifth of a period late made three hosts connect to all of that controller's adapters, up to nine times in 2 s for each adapter | An urgent round takes two silent adapters that are in service, two that are not (in one sample, five that were switched off hid a cut from the primary 7 times in 8), two sound ones, and any that a seat has missed. A controller's adapters share five ever less sensitive rounds. One late packet counts for nothing while others are heard |
| Connections were opened between one controller's step and the next, at any rate | They wait for a gap of 150 µs before the thread's next frames, and come at two a second for each of its devices (`device/leisure.hpp`) |
| The alarm that empties late packets stayed set, so it rang after every scan's outputs. And one of 15 adapters is always a little late, which earned another wake-up | The alarm is cleared after a batch, and a late input waits for the next read |
| Two missing packets sent ARP to the whole network, and each host copied every ARP packet to a socket for each of its controllers | Once a connection has lasted for `watchdog`, ARP waits for a third of that. The sockets have a filter |

Routine tests also took 1.5 connections a second for each adapter, whatever its period, which is over two cores for 9,000. Each round now takes a quarter of a controller's adapters, once every seat has tried all. So a host that misses a single adapter is found in 8 s, not 2.

Outputs leave at 0.7 periods, not 0.65. At 2 ms that is also when inputs are read, so a scan takes one wake-up.

## What each step gave

| 90 adapters at 2 ms on loopback, on four CPUs, one run each | Wake-ups a second | µs an exchange |
|---|---|---|
| Sampled and paced tests, and outputs at 0.7 | 8,000 | 9.3 |
| And no alarm, no wake-up for a late input, and shared rounds | 4,900 | 7.1 |

With 225 adapters of the mix through the switch, the first step took an exchange from 28.7 µs to 14.4 and 21.2. Both builds were overloaded there. The steps within a row were not measured apart.

## Wrong guesses, and what was not built

- The first pace was 500 connections a second for each thread. A plant has a hundred threads, so that was no limit: 3,000 adapters still got 20,000 to 40,000 a second. And it was too few for one thread with a thousand slow devices.
- A thread of its own for TCP was the first plan. It would need real-time priority, or a cut would be noticed late, and it would then starve the API as before. Waiting for a gap needs no thread. A packet can still wait for one connection's call, if the thread has had no gap for 4 ms.
- The first use of an interface or an `originator` still takes the kernel's lock on networks on the device thread. That blocked one for up to 18 ms while ten hosts started on one machine. It happens at a start, and when a deploy adds a controller.
- Hosts and fields still have a keeper of devices each, `replica::Steward` and `field::DeviceKeeper`. Connecting, setting up, going safe and leaving are in the drivers, which both use. What is left differs: leases, terms and holds in one, and votes, rivals and a last attempt in the other. A third protocol needs only a driver.
- In an overload the drill's rings dropped records, and its checker then called 154,000 outputs wrong, since it matches a device's outputs with scans by value. It now judges none past a hole, and the verdict is "not shown".

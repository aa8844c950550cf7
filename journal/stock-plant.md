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

Excusing one late packet has a price. A model tester cut the primary from one of four mock adapters, at a period of 100 ms. Its outputs paused for 3.2 to 3.4 periods in 16 of 20 cuts, and for 2.3 to 2.4 otherwise. Without the excuse it was 2 of 16, and before all these rules 1 of 20. None tripped. That broke the promise of three periods, so the excuse is [taken out](stragglers.patch). **The figures on this page were measured with it,** and no large plant has run without it.

Outputs leave at 0.7 periods, not 0.65. At 2 ms that is also when inputs are read, so a scan takes one wake-up.

## What each step gave

| 90 adapters at 2 ms on loopback, on four CPUs, one run each | Wake-ups a second | µs an exchange |
|---|---|---|
| Sampled and paced tests, and outputs at 0.7 | 8,000 | 9.3 |
| And no alarm, no wake-up for a late input, and shared rounds | 4,900 | 7.1 |

With 225 adapters of the mix through the switch, the first step took an exchange from 28.7 µs to 14.4 and 21.2. Both builds were overloaded there. The steps within a row were not measured apart.

## At full size

These ran on three virtual AMD EPYCs of 32 CPUs, with the RPI equal to the period. Each row is one run. Hosts, the simulator, the switch and the checker share the machine. "Taken" is the time for which other tenants held its CPUs.

| Plant | Start | Kills | Trips | Longest gaps, fastest period first | µs an exchange, host and simulator | Taken |
|---|---|---|---|---|---|---|
| 3,000 on loopback, with only the first step above | Barely, in 31 s | | | | 22 and 9 | 163 s |
| The same with both steps, and 11 CPUs each for drivers and simulator. Two runs | Once barely, once not | | | | 16 and 10 | 10 s, 61 s |
| **The same with about 14 and 8, as built** | 2.3 s | 20 | **2,102** | 6,239, 31, 2.20 | 12.0 and 7.4 | 20 s, with 35 stops of the machine |
| 3,000 at `--stretch 2`, through the switch. Two runs | 3.4 s, 2.6 s | 3 | 1, 12 | 23.4, 2.23, 2.01; and 15.0, 2.04, 1.97 | 28 and 19; 25 and 17 | 20 s, 4 s |
| 9,000 at `--stretch 5`, on loopback | 6.8 s | 2 | 0, and 47 in the start | 3.64, 2.27, 1.66 | 13.9 and 8.7 | 1 s |
| **The same** | 7.0 s | 20 | **477** | 32, 3.02, 1.76 | 15.8 and 8.4 | 90 s |
| 9,000 at `--stretch 5`, through the switch. Three runs | **None** | | | | About 26 and 16 | 2 to 98 s |
| 315 at 2 ms on three hosts, through the switch. Three runs | 0.8 s | 6 to 8 | 17, 0, 4 | 30.9, **4.31**, 30.8 | 19.6, 15.5, 15.5 for hosts | 9 s, none, 3 s |

No run had a wrong output or a wrong order. A run of 3,000 at `--stretch 5` was ended by its script's time limit, and left no figures.

So both sizes start and outlive 20 kills, but **neither did so without trips.** The longest gaps of the runs with 20 kills lie in stalls of the simulator and of several hosts at once.
What stands in the way is the machine: 3,000 adapters keep 7 CPUs spinning in lanes, and 7 to 8 in device threads and 5 in the simulator. Through the switch the last two nearly double. A profile of 9,000 there had 26% of all CPUs' time in `sendmmsg`, where the switch and the receiver's kernel run.
A real plant has a machine for each host and no simulator. To show that needs simulated devices in a drill on several machines, which is not built.

The gap of 6,239 periods is 12.5 s. By reading, an adapter that trips again, or changes hosts, within 12.5 s of a new connection then waited until that was proven. It now returns once it has outlived its timeout on safe values. That was not run at full size.

## A death

900 adapters at 10 ms on three hosts, through the switch, with six kills in a run. Most victims had 30 primaries and 450 adapters. The builds took turns.

| | Longest gap | Trips | Unprovoked takeovers | Taken |
|---|---|---|---|---|
| Before | 3.82, 34.7 | 0, 445 | 65, 67 | Up to 10 s, 4 s |
| With the rules above | 3.31, 2.20 | 0, 0 | 0, 0 | 19 s, 8 s |
| **And fills wait for 1.5 periods** | 3.10, **2.04** | 0, 0 | 0, 0 | 3 s, 2 s |

Two runs of the middle row on other machines, with eight kills, gave 2.69 and 2.89 with almost nothing taken. So two periods are still missed. The arithmetic gives 1.65, which is what periods of 500 ms show.
A trace showed 1.1 to 1.5 ms from a claim to its first scan, and 0.7 more to its outputs. With one standby, every controller that had any copy on the dead host must claim, and then fill a new standby with 64 KB. Each fill began 3 ms after its own claim, amid the claims of controllers with later phases.
The last row gains in both pairs, but other tenants also took less from it, so the gain is likely and not shown. It leaves a controller `degraded` for 1.5 periods longer, and at most 30 ms.

With 1% and with 5% of one host's packets lost for 18 s, neither 90 adapters nor 90 Modbus devices at 20 ms tripped. Their longest gaps were 2.91 to 3.11.

## Wrong guesses, and what was not built

- The first pace was 500 connections a second for each thread. A plant has a hundred threads, so that was no limit: 3,000 adapters still got 20,000 to 40,000 a second. And it was too few for one thread with a thousand slow devices.
- A thread of its own for TCP was the first plan. It would need real-time priority, or a cut would be noticed late, and it would then starve the API as before. Waiting for a gap needs no thread. A packet can still wait for one connection's call, if the thread has had no gap for 4 ms.
- The first use of an interface or an `originator` still takes the kernel's lock on networks on the device thread. That blocked one for up to 18 ms while ten hosts started on one machine. It happens at a start, and when a deploy adds a controller.
- Hosts and fields still have a keeper of devices each, `replica::Steward` and `field::DeviceKeeper`. Connecting, setting up, going safe and leaving are in the drivers, which both use. What is left differs: leases, terms and holds in one, and votes, rivals and a last attempt in the other. A third protocol needs only a driver.
- In an overload the drill's rings dropped records, and its checker then called 154,000 outputs wrong, since it matches a device's outputs with scans by value. It now judges none past a hole, and the verdict is "not shown".

## Found and not mended

A model tester saw this, and no test holds it yet.

- One start of OpENer set the bit for lost edges once, with no cause found.

## Where the trips come from

The question for a machine of 32 cores: with the excuse of one late packet taken out, how many adapters trip at each size, when (in the start, at a kill, at a return or in calm), and what had stalled just then? And what keeps 9,000 from starting through the switch?

Each letter is another virtual machine, and each row one run. "Before" is 5aba1302. "After" keeps its netlink sockets and [leaves a stalled thread](deaf-primary.md). "Three" also has [three witnesses](#three-witnesses), which were taken out again. Trips in the start are in brackets.

| Machine | Build | Plant | Kills | Trips | Longest gaps | µs an exchange | Taken |
|---|---|---|---|---|---|---|---|
| A | Before | 3,000 on loopback and through the switch, and 9,000 through it | | No start in all three | | | 404 to 592 s |
| B | Before | 3,000 | 10 | 1,044 (2,484) | 404, 13.8, 2.08 | 13.3 | 39 s |
| B | After | 3,000 | 10 | **55** | 90, 23.2, 1.78 | 11.5 | 13 s |
| B | After, while profiled | 3,000 | 7 | 141 | 285, 4.03, 1.77 | 11.7 | 7 s |
| B | After | 9,000 through the switch | 2 | **0** (8) | 3.43, 2.08, 1.68 | 24.0 | 5 s |
| C | Three | 3,000 | 20 | 9,607 | 896, 35, 2.37 | 17.4 | 33 s |
| C | After | 3,000 | 8 | **34,502** (27) | 1,714, 177, 43 | 22.0 | 62 s |
| C | Three | 3,000 | 8 | 2,295 | 422, 4.92, 2.10 | 17.0 | 13 s |
| C | After | 900 at 10 ms on three hosts | 6 | 0 | **2.07** | 18.7 | None |
| C | After, the second while profiled | 315 at 2 ms on three hosts | 6, 6 | 33, 64 | 24.9, 56.1 | 16.8, 15.7 | 3 s, 1 s |
| D | After, with more CPUs for the simulator | The same | 6 | 5 (82) | 24.2 | 15.1 | 15 s |
| D | Three | 9,000 on loopback | 20 | 3,784 | 38.6, 41.8, 2.22 | 13.5 | 106 s |
| D | Three | 9,000 through the switch | 2 | 0 | 2.98, 2.01, 1.76 | 22.7 | 14 s |
| D | Before | The same | | No start | | | 26 s |
| E | Three | 3,000, twice | 7, 5 | 15,679 (255), 32,685 (14) | Each lost a controller, and gave up | 18.0, 23.5 | 26 s, 80 s |
| E | Three | 9,000 on loopback | 2 | 88,111 | It did not recover | 58.4 | 385 s |

In the second run of 3,000 on E, the checker found old outputs that had not gone safe, and one case of damage. [That is not traced](bugs/thousands-of-adapters-overload-a-machine.md). No other run had a wrong value, order or safe state.
**The musts are missed.** The same build had 55 and 34,502 trips on two machines, so no pair of rows proves a gain, except that 9,000 now start through the switch.

| Cause | Evidence | Done |
|---|---|---|
| The start through the switch | A fifth of all CPUs' time went into opening and closing netlink sockets, one for each test of a path and three a second for each `originator`. That takes a lock which all namespaces share | Each thread keeps one |
| The machine | 3,000 adapters need 20 of its 32 CPUs at 11.5 µs an exchange. From 17 µs on, each kill or stall sets off a storm | Nothing. It needs a machine for each host |
| The simulator | At 2 ms on three hosts, all failed adapters of one run belonged to one thread, which was busy without a pause for 83 and 107 ms while 20 CPUs were nearly idle | It gets some of the CPUs that are left over |
| Kills | On B the longest gaps all began at a kill. One controller tripped at two deaths of a host that had no copy of it, while its two copies both claimed | Below |

I first took the report's "field stalls" of 350 to 490 ms for the cause. But one run had a stall of 1.1 s and no trip, so that figure is no measure of an adapter's silence. A profile at 1,000 samples a second kept time with the simulator's ticks, and showed pauses that were not there.

### Three witnesses

With a fourth seat, one witness votes. If that dies and a copy stalls before it is replaced, a claim needs a dismissal. [With three](three-witnesses.patch), the two copies settle it themselves. These are simulated histories at 10 ms.

| | One witness | Three | Three seats, as in 0.7.0 |
|---|---|---|---|
| The tie-breaker dies, and copies stall for up to 2.5 periods. The longest gap beyond the stall | 7.86 | 1.22 | 1.04 |
| 1,200 storms in which the primary is killed. Those in which it had no standby just then | 245 | 257 | 308 |
| Of those, the controller came back by itself | **137** | 43 | 18 |

I landed three on the first row alone, and the lost controllers on E made me measure the others. A rescue needs every voter, and one of three often dies with the primary. A lost controller is worse than a trip, so one witness stays, and [the trip stayed open](bugs/stall-after-the-tie-breakers-death.md).
[A longer wait for a silent tie-breaker](two-standbys-for-devices.md#a-dead-tie-breaker) has since given both.

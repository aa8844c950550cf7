# Simulated stock devices

Every figure at full size was with vplc's own couplers. Nothing could run the reference plant with stock devices: `vplc generate` wrote none, `--ethernet` refused them, and the stand-ins were a Python adapter and a libmodbus server with no watchdog, good for 150 to 300 devices.
A drill had only the hosts' word for outputs, and checked no inputs. For an adapter that word is "sent". So a change of the drivers could be neither timed nor judged.

The aim was 3,000 adapters of the reference mix, which is 634,500 exchanges a second, on about 8 cores. That allows 12 µs for an exchange.

## Choices

| Question | Options | Chosen |
|---|---|---|
| How the description says "simulated" | A new key, a field that plays devices, or the `model` that such a controller could not have | `model`. It already means simulated machinery, and the web page draws it. A field would have brought voting, revisions and two crews of threads, and stock devices need none |
| Whose protocol code | The drivers' parsers, or its own | Its own, with packed structures where the drivers read byte by byte. `tests/layers` keeps `lab/devices` from including `device` directly. The same models wrote both, so a misreading of the standard can still be shared: OpENer, libmodbus and pymodbus stay as outside judges |
| Sockets for adapters' packets | One for each adapter, one for each thread, or a packet ring | One for each thread, with `IP_PKTINFO` for each adapter's address, `recvmmsg` and `sendmmsg`. One for each adapter allows no batch, and a ring needs root and does not suit loopback. Only this one was built, since it met the aim |
| That socket's port | 2222, shared by `SO_REUSEPORT` and steered by BPF, or any port, named in the answer to Forward_Open | Any port. A wildcard at 2222 would take the packets of a second plant on the same machine |
| When to read outputs | At each packet, or when inputs are due anyway | When inputs are due, on a grid of an eighth of the shortest RPI. The kernel's stamp gives the time, and the watchdog is judged by stamps, so reading late changes no verdict. A host pays for no wake-up, as with a real adapter |
| Modbus requests that wait together | In the order of `epoll`, or of their stamps | Stamps. After a stall of the simulator, an old and a new primary's requests could otherwise change places, which would be a false violation |

## Judging a device that knows no cycles

A coupler's frame names its scan. A stock device has only bytes.

| Option | Verdict |
|---|---|
| Have the generated programs put the cycle into the outputs | It changes the reference load, and serves no other program |
| Join the device's record with the hosts' by sequence numbers | Modbus has none that says anything of scans, and it trusts the hosts again |
| Match by value | Chosen. It needs nothing from the hosts but the history |

Values repeat, and one cursor is not enough. With scans A, B, A, a late A that is taken for the third scan makes the following B look out of order. So order goes by the oldest scan that fits, and freshness by the newest.

I first meant to judge each output as it came. But a primary orders its device thread before it records that the scan is secure, so a host that is killed between the two leaves outputs from a scan that only its successor's chain confirms. Outputs therefore wait until the history has passed them.
For the same reason the checker cannot show that the standby held a scan first. It does find outputs from a scan that a takeover discards.

## What the simulator costs

All figures here are from four CPUs of a virtual Xeon at 2.8 GHz, beside compilers, with load averages of 50 to 150. They are upper bounds, and the gaps say more of the machine than of vplc.

| Load | Rate | For an exchange |
|---|---|---|
| 750 adapters of the reference mix on one thread, recording, driven by a bare `sendmmsg` loop on loopback | 160,000 a second | 5.0 µs, or 0.81 cores |
| 300 adapters at 10 ms, driven by hosts on loopback | 30,000 | 10 to 13 µs |
| The same with `--ethernet`, where a sender does the switch's work and the receiver's too | 30,000 | 14 to 19 µs |
| 150 Modbus devices at 10 ms, with three requests each, on loopback | 15,000 | 28 to 36 µs |

Threads share nothing, so the first row gives 3.2 cores for 3,000 adapters. That was not run: the one driving loop could not keep up with them, and four CPUs had no room for more.
I had given a thread half a core by the first row's cost. On Ethernet that left 300 adapters with one thread at 55%, which needed 20 ms and more to catch up after a stall. A thread now gets a fifth of that, unless the drill's plan gives the CPUs.

## The baseline

These are the drivers as they were before [their packets were batched](ethernet-ip.md), with the RPI equal to the period, on three hosts. Each figure is one run of 8 to 15 s.

| Plant | Kills in a run | Device threads, µs for an exchange | Longest gap, in periods | Trips |
|---|---|---|---|---|
| 300 adapters at 10 ms, on loopback | None | 42.8, 39.5, 32.7 | 5.43, 2.19, 2.14 | 0, 0, 0 |
| The same on Ethernet | 4 | 41.9, 54.4, 52.0 | 5.01, 31.05, 29.44 | 0, 34, 7 |
| 30 adapters at 2 ms, 45 at 10 and 30 at 100, on Ethernet | 3 | 52.7, 46.4, 45.2 | At 2 ms: 6.24, 30.87, 30.97. At 10 ms: 3.23, 3.35, 2.27 | 0, 14, 13 |
| 150 Modbus devices at 10 ms, on loopback | None | 59.2, 55.6, 45.5 | 1.51, 2.09, 1.41 | 0, 0, 0 |
| The same on Ethernet | 4 | 65.9, 125.1, 82.1 | 3.07, 127.36, 11.17 | 0, 4,858, 100 |

In the run with 4,858 trips, the hypervisor took 20 s of the four CPUs' time. With one socket for each originator, and on ten hosts:

| Plant | Result |
|---|---|
| 3,000 Modbus devices at 400 ms, polled every 100 ms, with 3 kills | Held, with a longest gap of 2.14 |
| 3,000 adapters at 200 ms on Ethernet, in two runs | No trip, and gaps of 3.0. But an exchange cost 155 µs with 300 adapters to a thread. That filled the CPUs, hosts stopped answering the status, and both drills gave up waiting for a recovery |
| 90 devices of either kind at 40 and 100 ms, with 20 random faults on Ethernet, or three deploys | Held |

No run had a wrong output, a wrong order or a forged input.

## What it found at once

- On loopback, a frozen primary's connected sockets went on taking its adapters' inputs, so every kill tripped them. All hosts share one network stack there. One unconnected socket for each originator ended that.
- The tests of paths come in storms. After a takeover or a host's return, 300 adapters got 3,000 to 7,000 connections a second, where the usual tests make 300. Most gaps of 4 to 6 periods fell in those bursts, also for controllers that did not move. All processes shared four CPUs, so the cause is likely but not shown.
- A trip kept an adapter from fresh outputs for 30 to 36 periods. Its host gives the connection up, and is then refused as a duplicate until the adapter's own timeout has passed.
- The drill's plan for CPUs took the hosts' device threads to be free.

## What stays of the older stand-ins

The benches of load and of takeovers, and the one that used the Python adapter, are gone. `modbus_device` and `bench/stock_devices.py` stay, since libmodbus and pymodbus are other people's reading of the protocol. The Python adapter stays, since tests make it misbehave.

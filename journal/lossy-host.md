# Stock devices beside a host that loses packets

[The audit](audit.md#what-it-found) saw both Modbus devices trip while one host lost 80% of the packets sent to it. `bench/stock_devices.py losses` showed that it was no rarity.
With 5, 30 and 80% lost for 3 s, at 20 ms and the default `watchdog`, the motor stopped in 10 faults of 24.

| Cause | Rule |
|---|---|
| A lost handshake takes 1 s | **Reconnect.** Another is begun after each 24th of `watchdog` |
| The primary tested its own path once. If that passed, it took the device for slow | **Retest.** It tests four times more once the answer is overdue |
| The standby's word that it reaches the device was lost | **Ask again,** 16 times a period, for three periods |
| One lucky test brought the controller back | **Proof.** A suspect must make 100 connections in a row |
| A claim is repeated 12 times a period, and a record twice. So a host that hears little won each election, and then got no lease. Couplers need only its frames | **Press.** A scan that has no lease is repeated as often as a claim, and more |
| Having handed over, that host took its successor for dead | **Handicap.** It waits a period longer before it claims |

None bears on who may write, so `spec/lease` is unchanged. It already lets any fit copy win at any time, and a primary learn at any time that its scan is secure. A lease still counts from its scan's beginning.

One cause remains. A device resends a lost answer in its own time, which is 200 ms for Linux. A **repeat** of the request on a new connection, after a sixth of `watchdog`, covered that, but [was unsafe](#the-repeat-and-order).

## What each gains

Histories of 100 in which a simulated device went safe or paused for 7 periods, within 3 s at 10 ms. The primary loses that share of all that is sent to it.
The simulator's driver only imitates the times of the repeat. The middle rows are of a build that retested twice a period, and had the rule in the last table's first row.

| Loss | 1% | 5% | 30% | 50% | 80% | 95% |
|---|---|---|---|---|---|---|
| No rule | 100 | 99 | 67 | 64 | 77 | 42 |
| All | 0 | 0 | 5 | 0 | 3 | 34 |
| All but the repeat | 98 | 66 | 1 | 0 | 3 | 34 |
| All but the retest | 0 | 0 | 17 | 14 | 9 | 34 |
| All but asking again | 0 | 0 | 26 | 33 | 75 | 41 |
| All but the proof | 0 | 5 | 10 | 1 | 3 | 34 |
| All but pressing | 0 | 0 | 5 | 0 | 18 | 43 |
| All but the handicap | 0 | 0 | 5 | 3 | 23 | 38 |
| **As built** | 99 | 68 | 2 | 0 | 4 | 33 |
| As built, with the repeat | 0 | 0 | 1 | 0 | 5 | 33 |
| The same, with loss both ways | 0 | 0 | 4 | 3 | 10 | 0 |
| The same, if the standby loses | 0 | 0 | 1 | 7 | 5 | 0 |
| The same, if a device's own cable does. With no rule, all are 100 | 0 | 6 | 100 | 100 | 100 | 100 |

On real processes and with the repeat, no device tripped in 48 such faults. Two earlier builds, with two and with ten retests a period, had 5 of 96 and 3 of 72.
Captures of three trips at 5% showed several losses beside a change of primary. A successor waited twice as long before its first repeat, and inherits up to a period less of the `watchdog`.

## The repeat and order

[The repeat](repeat-on-a-new-connection.patch) sent nothing newer before its own answer. That keeps order only if the device serves its connections in turn.
A mock with a thread for each connection held the first write for 450 ms. Told to turn a coil on and then off, it logged on, off, off, **on**, in three runs of three, with no lost packet and no takeover.
The host cannot tell a lost answer from a held request. So a connection that has carried a request is never replaced for being slow.

| Other way | Why it is not built |
|---|---|
| Repeat only reads | Two of an exchange's three requests are writes, so most losses would still trip |
| Send a read behind the request, or half close, so that the device's TCP sees the gap | It keeps order. But a slow device that takes one request at a time, or closes at once, would trip. It needs trials on real devices |
| Repeat once the device's sequence number shows that its answer has left | It keeps order, but we thought that a socket does not show that number. It does, and this was [built later](lost-answers.md) |

## What it costs

A stalled device looks like a lossy path, and gets more connections. On a machine that stalled badly, plants ran side by side for a minute at 10 ms, with no other fault:

| | Changes of writer | Trips of libmodbus | Trips of pymodbus | Scans that pymodbus saw |
|---|---|---|---|---|
| Before | 31, 23 | 51, 50 | 52, 44 | 4,361, 4,393 |
| With the repeat | 34, 33 | 66, 71 | 62, 72 | 4,350, 4,421 |
| Ten retests | 60, 48 | 59, 61 | 20, 33 | 3,956, 4,001 |

That is about a third more trips, and **its cause is not known.** Made stalls do not show it. Builds ran side by side, and their hosts and devices were stopped by signal on the same four seeded schedules. These are the trips of both devices:

| Mean stalls | Before | With the repeat | **As built** |
|---|---|---|---|
| Each process alone, for 50 ms after 500 ms. 160 s at 20 ms | 152 | 154 | 160 |
| Three in four together, for 20 ms after 80 ms. 120 s at 10 ms | 214 | 200 | 215 |

A signal leaves the kernel's network running, which a hypervisor's stall does not. After a takeover, the controller also returns up to 1.5 s later.

While the hypervisor took about 15% of the CPUs' time, two runs of 72 `faults` with ten retests had 29 trips, many at the same moment in both, and a third did not end.
On a calmer machine, 90 faults with the repeat and 90 of the one before ran side by side, with longest gaps of 2.22 and 2.15, and no trip.

| Not kept | Why |
|---|---|
| Hand over after two repeats in 500 periods: [the patch](swap-after-repeats.patch) has its core | At 30% it made 5 of 8. At 5% on a device's cable it made 4 of none |
| Wait twice as long after a repeat, for a device that has become slow | 13 stops at 5% |
| Ten retests | None at 30%, but 15 at 5% on a device's cable, and the row above |
| A handicap of three periods | No gain |
| Pressing twice as fast | 18 at 95%, but 15 at 80% both ways |

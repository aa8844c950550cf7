# Stations trip when their hosts are cut from them in turn, some seconds apart

- **State.** Fixed. No release had it.
- **Found by** a drill for [the gap in one cut](cut-from-devices-passes-three-periods.md).
- **How it showed.** 24 controllers at 50 ms drove 120 simulated devices from three hosts, with up to three drills on four CPUs. Each host was cut from the devices once. Stations tripped although each cut had healed before the next, and even where all controllers were `protected` again by then. No value was wrong.

  | Devices | `watchdog` | Each cut | From one to the next | Drills with trips | Longest gap, in periods |
  |---|---|---|---|---|---|
  | Stations | 328 ms | 0.4 or 2 s | Only one cut | 0 of 6 | 3.7 |
  | Stations | 328 ms | 0.4 s | 12 s | 0 of 1 | 3.7 |
  | Stations | 328 ms | 0.4 s | 6 s | 2 of 2 | 34 |
  | Stations | 328 ms | 0.4 s | 3 s | 2 of 2 | 35 |
  | Stations | 328 ms | 1.5 s | 3 s | 4 of 4 | 36 |
  | Stations | 600 ms | 0.4 s | 3 s | 0 of 4 | 6.7 |
  | Stations | 600 ms | 1.5 s | 3 s | 1 of 4 | 29 |
  | Adapters | 400 ms | 0.4 s | 3 s | 0 of 2 | 5.3 |

- **Cause.** A host that has been cut proves its paths with 100 pings for each controller that left it. Each ping took a turn of its thread's [ration for connections](../stock-plant.md), which was 240 a second, so the proofs kept a queue for over five seconds. In the next cut, the two pings that a handover needs waited in that queue. A trace showed one standby answer after 175 ms, where a host with no proofs took 3 ms.
- **Wrong guesses.** The waits in `replica/devices`, the cycle counter, the switch's table and ARP. A ping that had left was answered within about a millisecond.
- **Fix.** A host that serves none of a controller's stations takes no turn to repeat a test that they all answered within the last second. So only the first test of a proof is rationed.

  | Pings that take no turn | Cuts of 0.4 s, 3 s apart | Cuts of 1.5 s | Verdict |
  |---|---|---|---|
  | None | 6 and 29 trips, 21 periods | 39 trips | The bug |
  | All | No trip, 5.7 periods | No trip, 4.7 periods | Nothing would bound the routine tests of 300 stations |
  | Those of a repeat | No trip, 3.7 periods | No trip, 3.7 periods | Chosen |

  With 300 stations at 40 ms and cuts of 1.5 s, one drill had 43 trips before, and one had none after, with a gap of 4.7 periods.

- **What is left.** Proofs for adapters use up the ration in the same way, since a TCP connection costs too much to be let through. One more drill with them had no trip, and a gap of 4.3 periods. The whole cure is to ration proofs apart from other tests, for which `PortOrders` must say which is which.
- **Test.** `CutFromStations` in `tests/open/test_devices_takeovers.py`, whose drill also shows the gap that is still open.

# Stations trip when their hosts are cut from them in turn, some seconds apart

- **State.** Open.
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

- **Cause.** Not traced. A later cut takes longer to hand over, and the inputs then grow older than `watchdog`. The waits after an earlier move in `replica/devices`, such as `kBetweenHandovers`, `kBetweenChanges` and `kFirstAbsence`, are the first place to look.
- **Fix.** None yet.
- **Test.** `CutFromStations` in `tests/open/test_devices_takeovers.py`.

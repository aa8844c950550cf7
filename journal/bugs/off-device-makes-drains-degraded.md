# While one device is off, each drain shows the controller as degraded

- **Ids.** doors 10
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** It takes plain use: one stock device of any kind is off, and a host is drained, stopped or put back. Modbus devices that take a fifth of a period to answer did it too, with none off. Expected: `protected` throughout, as in the control. Got: `degraded` for 0.1 to 0.45 s at 4 of 4 handovers, and the event "has no standby". The standby does hold the scans: `on_standby_loss = "stop"` stopped nothing.
- **Cause.** A primary with any doubted device names itself as a suspect (src/replica/devices/paths.cpp:191), even if nobody reaches that device. Its successor takes it for cut off (line 235) until a test has concluded (line 342), which a dead device puts off for 300 ms (line 270). The status leaves such a standby out (src/replica/roles/primary.cpp:866).
- **With two standbys** it does not show, since the other one protects the controller.
- **Fix to try** is to name itself only for a doubted device that is still valid, or that another seat has reached.
- **Test.** `tests/open/cases/off_device_makes_each_drain_degraded.py`, as an expected failure.

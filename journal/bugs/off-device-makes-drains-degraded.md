# While one device is off, each drain shows the controller as degraded

- **Ids.** doors 10
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** It takes plain use: one stock device of any kind is off, and a host is drained, stopped or put back. Modbus devices that take a fifth of a period to answer did it too, with none off. Expected: `protected` throughout, as in the control. Got: `degraded` for 0.1 to 0.45 s at 4 of 4 handovers, and the event "has no standby". The standby does hold the scans: `on_standby_loss = "stop"` stopped nothing.
- **Cause.** A primary with any doubted device named itself as a suspect, even if nobody reached that device. Its successor took it for cut off until a test had concluded.
- **Fix.** A primary names itself only while a doubted device is in service, or once another seat has proven better. It takes that back once the doubt has passed, and a device's usual delay raises none.
- **Tests.** `tests/open/cases/off_device_makes_each_drain_degraded.py`, and `Lease.ADrainAfterALateAnswerCostsNoProtection`.

# A drain now and then trips a slow Modbus device

- **Ids.** devices 17
- **State.** Open.
- **Found by** a model tester, who reran [the earlier scripts](../checks-0.9.0.md#the-earlier-testers-scripts).
- **How it showed.** A device whose exchange takes 300 ms of a `watchdog` of 1 s got its safe values in 6 of 63 drains, and in 10 of 81 with 0.8.0. It was back in service a second later. The first script makes only three drains, so it had passed for [fixed](long-setup-trips-a-device.md).
- **Cause.** This is inferred from the device's log. Each trip followed a handover just after the end of an exchange, whose reading seems not to reach the successor. The reading before it must then last for three exchanges, the handover and `setup`, which is just over `watchdog`.
- **Fix.** None yet. The primary could hand over just after a scan has taken up a new reading.
- **Test.** `tests/open/cases/drain_trips_a_slow_device.py`, on request.

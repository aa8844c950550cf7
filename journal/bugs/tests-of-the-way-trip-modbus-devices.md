# The hosts' own tests of the way trip Modbus devices

- **Ids.** doors 1
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** It takes no fault: 24 Modbus devices at 20 ms behind a cable that passes 1.4 times their calm packets, with a queue of 30 ms. Expected: no trip, as on the same cable with `standbys = 0` (the control). Got: all 24 trip about every 2 s, for as long as it runs. At 50 ms and 1.3 times, the controller was also `degraded` and moved about. At 2 times it held in calm. Adapters and stations held at 1.4.
- **Cause.** Both other hosts connected to all devices in one period, which tripled its packets. That delayed the primary's answers, which began an urgent round of all devices on all hosts.
- **Fix.** A routine test spreads its connections over 16 periods, and waits while a device in service is silent. An urgent one takes a sample. See the [tests of the way](../tests-of-the-way.md).
- **Tests.** `tests/open/cases/tests_of_the_way_trip_modbus_devices.py`.

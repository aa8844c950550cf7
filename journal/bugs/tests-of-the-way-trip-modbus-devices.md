# The hosts' own tests of the way trip Modbus devices

- **Ids.** doors 1
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** It takes no fault: 24 Modbus devices at 20 ms behind a cable that passes 1.4 times their calm packets, with a queue of 30 ms. Expected: no trip, as on the same cable with `standbys = 0` (the control). Got: all 24 trip about every 2 s, for as long as it runs. At 50 ms and 1.3 times, the controller was also `degraded` and moved about. At 2 times it held in calm. Adapters and stations held at 1.4.
- **Cause (traced with a tap).** Both other hosts connect to all devices in the same period: 144 packets, where a period has 72 (src/replica/devices/paths.cpp:171, `asked_ = devices_ | doubted_`; src/host/devices/task.cpp:277). That delays the primary's answers by a fifth of a period, which begins an urgent round: both test all again, and the primary opens 24 connections too. It also sends up to six keepalives for each late answer (src/device/modbus/line.cpp:23), and TCP repeats requests after 8 ms. That lasts until `watchdog` runs out.
- **Fix to try** is to spread a routine test over its 2 s, and give the two hosts different phases. In an urgent round, test a sample of the devices, as is done for adapters (`kSample`). Send no keepalives when most devices are late at once.
- **Test.** `tests/open/cases/tests_of_the_way_trip_modbus_devices.py`, as an expected failure.

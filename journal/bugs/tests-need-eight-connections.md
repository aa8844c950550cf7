# The tests of the way need up to eight connections

- **Ids.** doors 11
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** It takes no fault: Modbus devices that refuse a fifth connection, and are 12 ms of round trip away at a period of 50 ms. That suits the period. Expected: `protected`, as with devices that take twelve. Got: `degraded` three to five times in 22 s, once for 18 s in all, on four hosts or three, with the alarms "it cannot reach the couplers of line" and "it does not reach line/d0". A kill or a cut of the primary in that state was still taken over in time.
- **Cause (traced with a tap).** The routine test begins with the exchange. An answer that takes a fifth of a period then begins an urgent round (src/replica/devices/paths.cpp:124), and each host drops its test in mid-handshake and opens another (src/host/devices/task.cpp:242). The device holds both for a round trip: 6 at once with three hosts, and 8 with four. With a spare, even a device 2 ms away saw 5 in a takeover.
- **Fix to try** is to let an urgent round adopt a test that is under way, and let only two hosts test at a time. Begin no urgent round for a delay that is usual for that device.
- **Test.** `tests/open/cases/tests_need_more_than_four_connections.py`, as an expected failure.

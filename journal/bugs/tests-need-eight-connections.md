# The tests of the way need up to eight connections

- **Ids.** doors 11
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** It takes no fault: Modbus devices that refuse a fifth connection, and are 12 ms of round trip away at a period of 50 ms. That suits the period. Expected: `protected`, as with devices that take twelve. Got: `degraded` three to five times in 22 s, once for 18 s in all, on four hosts or three, with the alarms "it cannot reach the couplers of line" and "it does not reach line/d0". A kill or a cut of the primary in that state was still taken over in time.
- **Cause.** Each answer that took a fifth of a period began an urgent round. Each host then dropped its test in mid-handshake and opened another, and the device held both for a round trip.
- **Fix.** A silence of up to twice a device's usual time for an answer begins no urgent round. A new test waits for the last one's handshakes. Of four seats, the one with no copy tests after the others. See the [tests of the way](../tests-of-the-way.md).
- **Tests.** `tests/open/cases/tests_need_more_than_four_connections.py`.

# A Start is made after a later confirmed Stop

- **Ids.** history 3, history 6
- **State.** Fixed.
- **Found by** a model tester, on real processes.
- **How it showed.** A Start waited in the controller for an earlier press. A Stop that also cleared Start, or a takeover, had it sent again, and the motor started after the Stop.
- **Cause.** Only the primary's list of waiting calls ordered the two.
- **Fix.** Each stop changes the mark in the ledger, and a start counts only while the mark in its id stands. See [one order of commands](../one-order-of-commands.md).
- **Tests.** `AStartWaitsOutsideTheControllerAndNeverFollowsALaterStop` in `tests/sim/press_test.cpp`, `test_a_start_that_a_frozen_host_holds_does_not_follow_a_later_stop`, and `tests/opcua/test_four_doors.py`.

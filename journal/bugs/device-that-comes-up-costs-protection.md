# A device that is switched on makes its controller `degraded` for 2 s

- **State.** Fixed.
- **Found by** a run of `tests/e2e/devices/test_pings.py` on busy CPUs.
- **How it showed.** Two adapters came up just after the hosts. Both other hosts then had the alarm that they could not reach the couplers, until the next routine test.
- **Cause.** Their tests had missed the adapters. By the time that they answered, the primary had those in service, and so took itself to reach more.
- **Fix.** The primary measures the others only by devices that were in service when it asked. A device that comes up between the tests of two other hosts can still count against the earlier one, until the next round.
- **Test.** `Lease.ADeviceThatIsSwitchedOnCostsNoProtection`.

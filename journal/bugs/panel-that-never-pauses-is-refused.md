# A panel that polls with no pause is refused once after each other panel's write

- **State.** Fixed.
- **Found by** a model tester, on real processes.
- **How it showed.** A panel read every 2 ms, and wrote a setpoint on the same connection 0.5 s after another panel had. It got exception 6 in 6 of 6 tries, and in none on 0.7.0.
- **Cause.** An answer counts as heard only if 10 ms of quiet follow it, so none of this panel's does. Release 0.7.0 exempted prompt requests, which [let delayed writes through](../panel-conflicts.md).
- **Fix.** A Modbus client has at most 16 requests open. So an answer also counts for a request that is at least the 16th after it, and reached the host at least 10 ms after it. Requests that were held up together reach the host before any of their answers.
- **Test.** `test_panels_that_poll_with_no_pause_write_different_values_with_no_exception` and the test after it, in `tests/e2e/calls/test_setpoints.py`.

# A second takeover soon after a shorter period freezes the devices

- **Ids.** takeover 15
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** It is what stays of [a takeover that waited for an ended lease](takeover-waits-for-an-ended-lease.md).
- **Cause.** A copy that was filled within two old periods of the change, or has followed another's takeover in them, does not know when the last long lease began. It allows for one from the last scan that it took.
- **Fix to try.** Let the program wait until its primary may write.
- **Test.** `tests/open/cases/second_drain_after_a_shorter_period_freezes_a_device.py`, as an expected failure.

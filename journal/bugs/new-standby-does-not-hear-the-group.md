# A rolling restart lost a multicast adapter's pulses

- **State.** Fixed.
- **Ids.** stock 7
- **Found by** a model tester.
- **How it showed.** A host was restarted, the status said `protected`, and the primary was drained. 3 pulses of 39 were lost, with status bit 4.
- **Cause.** A host joined the group only at a test of the paths, up to 2 s after it had become a standby.
- **Fix.** It joins as it takes its first scan, whose state names the group.
- **Tests.** `Overheard.test_a_host_that_has_just_started_hears_it_once_it_is_a_standby`.

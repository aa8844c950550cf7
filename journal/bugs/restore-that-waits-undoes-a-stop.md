# A restore that waits for a run undoes a later stop

- **Ids.** carry 1
- **State.** Fixed.
- **Found by** a model tester of the fixes to carried values.
- **How it showed.** A retained Run switch was turned off, and that was confirmed, while a restore waited. The restore then turned it on, and the motor ran.
- **Cause.** [The barrier](../run-barrier.md) lets a restore wait for seconds, and a restore did not count as a start.
- **Fix.** A restore that gives a tag with a `stop_value` another value is a start, so a later stop refuses it.
- **Tests.** `test_a_restore_that_waits_undoes_no_later_stop`.

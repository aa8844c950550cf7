# Restored timers gain the time for which the restore has waited

- **Ids.** carry 2
- **State.** Fixed.
- **Found by** a model tester of the fixes to carried values.
- **How it showed.** A `TON` went on from 2.7 s more than its saved `ET`.
- **Cause.** The host read the clock, worked the timers' starts out by it, and then waited for a sliced run.
- **Fix.** The scan that takes the restore moves those starts on by the wait.
- **Tests.** `test_a_restored_timer_does_not_count_the_wait_for_a_run`.

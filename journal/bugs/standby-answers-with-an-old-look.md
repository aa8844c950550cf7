# A standby tells of reached adapters up to twice as late as it could

- **Ids.** None in the index.
- **State.** Fixed.
- **Found by** CI, in which `test_cuts_in_turn_trip_nothing_and_take_few_connections` failed on a busy machine.
- **How it showed.** In the third of three cuts in turn, outputs paused for 5.3 periods of a `watchdog` of six. On busy CPUs adapters tripped in 6 of 24 runs, and in 1 of 12 with 652dda95.
- **Cause.** A standby looks at its test after waits that double. The primary repeats its question 16 times a period, but got the result of the last look. A test that took 21 ms was thus told after 40.
- **Fix.** Each answer has what the test has reached by then.
- **What stays.** A standby that was itself cut off a moment before needs 10 to 40 ms for its test, which is not traced. So [the pause can still pass three periods](cut-from-devices-passes-three-periods.md).
- **Tests.** That test. It fails without the fix only in some runs.

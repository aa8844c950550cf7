# A panel's older write replaces a later one after a new run, or at another address

- **State.** Fixed.
- **Found by** a model tester, in an outside check whose record is lost.
- **How it showed.** Panel A had had an answer, and panel B's setpoint was then confirmed. A's write was made all the same, 1.09 s into a deploy of a new period.
- **Cause.** No disk keeps the panels' writes, so a new run knew of none. A deploy gave a controller that seemed halted a new run for its new period. Reading found two more ways: a value with two addresses, and a calendar that is set back during a call.
- **Fix.** [What a primary cannot know counts as written](../panel-conflicts.md#what-a-primary-cannot-know).
- **Test.** `OvertakenSetpoint.IsOneFromBeforeAnotherConnectionsInAnEarlierRun`, `CalendarSteps`, `test_an_older_write_undoes_none_that_was_made_in_the_last_run` and `test_an_older_write_of_a_bit_undoes_no_later_one_of_its_word`.

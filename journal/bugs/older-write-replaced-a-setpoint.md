# A panel's older write once replaced a confirmed setpoint

- **Ids.** H2
- **State.** Fixed, with [the new run that forgot panels' writes](new-run-forgets-panels-writes.md).
- **Found by** a model that read the journal and the manual.
- **How it showed.** An outside check saw it once, 1.09 s into a change of period. That record is lost. [Three ways](../panel-conflicts.md#what-a-primary-cannot-know) were mended, and none was proven to be the one.
- **Cause.** A new run, by elimination. That check's load gave each setpoint one address, and stepped no calendar, which rules out the other two ways. A sweep then looked for a fourth. In each round, 24 older writes arrived 60 ms apart during a deploy of another period, from 20 to 250 ms.

  | The deploy | Older writes made, with the old fault planted again | With the fix |
  |---|--:|--:|
  | Changes the running controller | 0 of 888 | 0 of 1,440 |
  | The same, with the primary frozen for up to 0.8 s | 0 of 816 | 0 of 1,392 |
  | Gives it a new run | 131 of 912 | 0 of 1,488 |

  So a change of period has no way of its own that the sweep could find, and a new run gives just what was seen.
- **Tests.** `test_no_held_up_setpoint_is_made_at_any_moment_of_a_change_of_period`, and `test_an_older_write_undoes_none_that_was_made_in_the_last_run`.

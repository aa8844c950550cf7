# A replay refused a sound recording after a change of period

- **Found by** a model tester of the operator's tools: `replay_fails_after_period_change`.
- **How it showed.** After a change of period and then an added coupler, a replay said that a program was missing. So it did after the change of period alone, if the program had tasks.
- **Cause.** An edition with couplers beyond the first wiring's was dropped. And revisions were compiled for the first period, on which tasks depend. The first guess, that the wiring goes into the compiler, was wrong.
- **Fix.** A replay allows the couplers of later wirings. A revision is also compiled for its own periods.
- **Test.** `test_a_replay_follows_a_coupler_that_is_added_after_a_change_of_period`, `test_a_replay_follows_tasks_to_another_period`.
- **Cost.** None.

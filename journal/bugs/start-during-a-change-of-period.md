# A start during a change of period holds up the whole deploy

- **State.** Fixed.
- **Found by** a model tester, in [the outside check](../outside-check-0.8.0.md), seeds 10655147 and 7702275.
- **How it showed.** A deploy changed six periods while an operator had one controller stopped for a moment. The operator started it again. The deploy exited with 1: "revision 6 rebuilds k1, which is running". The five other controllers changed only after k1 was stopped again, and k1 then needed a resume. If the start comes a little earlier, the deploy changes nothing.
- **Cause.** The plan gives a stopped controller a new run, though the same change needs no stop while it runs. That choice is recorded in the revision.
- **Fix.** A controller that can take its settings as it runs [always does](../live-settings.md#no-choice-by-state), whatever its state. That also ended the revision that asked for a stop after a network cut.
- **Test.** `test_a_stopped_controller_changes_as_a_running_one_does` and `test_a_controller_that_is_cut_from_its_couplers_needs_no_stop`.

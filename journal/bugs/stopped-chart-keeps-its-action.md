# A stopped controller cannot drop a chart whose action is on

- **Ids.** fixes10 7
- **State.** Fixed.
- **Found by** a model tester of the fixes.
- **How it showed.** A deploy that removed the chart was refused, even with `--accept-loss`.
- **Cause.** [The refusal](removed-in-out-action-stays-on.md) that keeps a `VAR_IN_OUT` from staying on does not see that the new code turns it off. That bug was worse, so the refusal stays.
- **Fix.** In a stop, the plan names the action that is on, and `--accept-loss` leaves its variable to the new program.
- **Test.** `test_a_stopped_controller_drops_a_chart_whose_action_is_on`.

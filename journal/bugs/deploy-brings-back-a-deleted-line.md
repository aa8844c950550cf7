# A deploy from an older folder brings back a line that a colleague deleted

- **State.** Fixed.
- **Ids.** operator 3, leads 20.
- **Found by** a model tester.
- **How it showed.** One engineer deleted a bypass of a guard. The other had renamed a variable in that line and the one above, and deployed with exit status 0. An aligned table brought back `after_power_loss = "restart"` in the same way.
- **Cause.** A sum of edit distances said that the folder had the change.
- **Fix.** [Only what is certain is merged](../certain-merges.md).
- **Tests.** `Merge.NoEditBringsBackADeletedLine`, and `test_an_edit_around_a_deleted_line_does_not_bring_it_back` in `tests/e2e/deploy/test_pull_conflicts.py`.

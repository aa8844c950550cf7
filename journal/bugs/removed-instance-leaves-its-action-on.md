# A removed instance leaves its action on

- **Ids.** none
- **State.** Fixed.
- **Found by** a model tester of the fixes.
- **How it showed.** A deploy removed an instance whose chart had a `VAR_IN_OUT` on. The caller's variable stayed TRUE, and nothing was asked.
- **Cause.** [The check of removed actions](removed-in-out-action-stays-on.md) looked only at instances that stay.
- **Fix.** The actions of every value that is not carried count as removed: an instance that has gone, has another type, or lay outside an array's new range. See [values after a change](../values-after-a-change.md).
- **Test.** `OnlineChange.LeavesNoActionOfARemovedInstanceOnUnasked` and `test_removed_actions.py`.

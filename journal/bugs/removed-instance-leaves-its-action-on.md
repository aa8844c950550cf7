# A removed instance leaves its action on

- **Ids.** none
- **State.** Open.
- **Found by** a model tester of the fixes.
- **How it showed.** A deploy removed an instance whose chart had a `VAR_IN_OUT` on. The caller's variable stayed TRUE, and nothing was asked.
- **Cause.** [The check of removed actions](removed-in-out-action-stays-on.md) probably looks only at instances that stay.
- **Fix.** Not tried.
- **Test.** `tests/open/test_edits.py`, as an expected failure.

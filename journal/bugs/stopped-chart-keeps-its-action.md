# A stopped controller cannot drop a chart whose action is on

- **Ids.** fixes10 7
- **State.** Open.
- **Found by** a model tester of the fixes.
- **How it showed.** A deploy that removed the chart was refused, even with `--accept-loss`.
- **Cause.** [The refusal](removed-in-out-action-stays-on.md) that keeps a `VAR_IN_OUT` from staying on does not see that the new code turns it off. That bug was worse, so the refusal stays.
- **Fix.** Not tried.
- **Test.** `tests/open/test_edits.py`, as an expected failure.

# After a rollback, an edit of the same lines is refused

- **Ids.** lineage 3
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** It is what stays of [a refused edit beside a change that was rolled back](pull-refuses-its-own-merge.md).
- **Cause.** The text of such a file does not show whether it ever had that change.
- **Fix to try.** Leave a change and its rollback out of the revisions that a folder must have.
- **Test.** None. The refusal is the merge's rule for a base that is in doubt, and no better rule is known for a test to expect.

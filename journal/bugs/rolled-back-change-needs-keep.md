# After a rollback, an edit of the same lines is refused

- **Ids.** lineage 3
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** It is what stays of [a refused edit beside a change that was rolled back](pull-refuses-its-own-merge.md).
- **Cause.** The text of such a file does not show whether it ever had that change.
- **Weighed and not built.** To leave a change and its rollback out. Anna deploys `Limit := 50` and rolls it back. Ben's file has `Limit := 50; (* why *)`. Either he got her line by git and his deploy would bring it back unasked, or he wrote it himself, and his folder is the same in both. `test_a_line_that_may_have_come_by_git_does_not_outlive_its_rollback` demands the refusal for the first.
- **Fix to try.** Compare words, so that a line with none of the change's new words lacks it. A line that the change deleted must still count.
- **Test.** `test_nor_does_it_refuse_an_edit_of_the_same_line` in tests/e2e/deploy/test_pull_conflicts.py, as an expected failure.

# A pull refuses its own merge, and a deploy an edit beside a change that was rolled back

- **State.** Fixed.
- **Ids.** lineage 2, lineage 3.
- **Found by** a model tester of the fixes to revisions.
- **How it showed.** A pull merged a deleted line into one file and left another to the user. The next pull, with `--keep`, called the merged file a conflict. And after a colleague's deploy and rollback, an edit of the next line was refused. Release 0.8.0 took both. They came with [certain merges](../certain-merges.md), and were never released.
- **Cause.** An unsettled pull did not move the base, so its merge had to be recognised from the text, and a shared deletion is never certain. Any later text that could not be merged put the file's base in doubt.
- **Fix.** Such a pull notes the digests of the files that it has settled, and each counts for as long as it is equal. A file that still has all the lines that a change took, and none that it brought, certainly lacks it. An edit of those very lines, or beside lines that were only added, still needs `--keep`.
- **Tests.** `test_a_file_that_a_pull_has_merged_is_no_conflict_in_the_next` and `test_a_change_that_was_rolled_back_refuses_no_edit_beside_it` in `tests/e2e/deploy/test_pull_conflicts.py`.

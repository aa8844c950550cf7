# After a rename, a pull and a deploy undo a fix or leave an edit behind

- **State.** Fixed.
- **Ids.** operator 4, operator 22.
- **Found by** a model tester.
- **How it showed.** A pull added the fixed file under its old name, which the description no longer had, and the next deploy undid the fix. In the mirror case an edit stayed in a file that nothing named.
- **Cause.** To delete a file, or to name it no longer, did not count as a change.
- **Fix.** It counts, so both sides have changed the file, and the pull leaves it to the engineer.
- **Tests.** `ConflictTest` and `RandomEditsTest` in `tests/e2e/deploy/test_pull_conflicts.py`.

# A repeated `--rollback --undo` reversed itself

- **Ids.** tools 4
- **State.** Fixed.
- **Found by** a model tester of the operator's tools.
- **How it showed.** The first failed after its record, and advised the same command. That brought back the program which the undo was to leave.
- **Cause.** An undo was recorded as any rollback, and so could be undone.
- **Fix.** Its revision is marked, and a repeat only finishes it. To go back once more takes a deploy of those files.
- **Test.** `test_a_repeated_undo_only_finishes_itself` in tests/e2e/deploy/test_interruptions.py.

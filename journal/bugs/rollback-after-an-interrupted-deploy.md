# A rollback after an interrupted deploy undid the deploy before it

- **Ids.** tools 3
- **State.** Fixed.
- **Found by** a model tester of the operator's tools.
- **How it showed.** Ctrl-C came while the deploy compiled. The rollback exited with 0, and the machine ran the program from two deploys ago.
- **Cause.** Nothing knew of a deploy until it had recorded its revision.
- **Fix.** A deploy keeps a note in the cache until it ends in order. A rollback from that folder that finds the note, and no change since, is refused once and says why. Another folder cannot know of it.
- **Test.** `test_a_rollback_after_an_interrupted_deploy_does_not_undo_the_one_before` in tests/e2e/deploy/test_interruptions.py.

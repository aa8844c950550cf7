# A reference or pointer to a constant becomes NULL in a deploy

- **Ids.** values 20, values 21
- **State.** Fixed.
- **Found by** a model tester of values across changes.
- **How it showed.** A drive ran on its default speed, or the line faulted.
- **Cause.** Constants were passed over, so they were no targets.
- **Fix.** A constant's move is noted, and nothing is copied.
- **Tests.** `OnlineChange.AReferenceFollowsAConstant`.

# A pull moves an edit into a colleague's new block

- **State.** Fixed.
- **Ids.** operator 19.
- **Found by** a model tester.
- **How it showed.** A new block began with the same two lines as the edited one below it. The merge put the motor's guard on the valve.
- **Cause.** The merge took one of several equally short alignments.
- **Fix.** [Only what is certain is merged](../certain-merges.md).
- **Tests.** `Merge.AnEditIsNotPutIntoANewBlockThatBeginsAlike`.

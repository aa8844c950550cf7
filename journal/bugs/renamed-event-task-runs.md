# A renamed or added event task runs with no edge

- **Ids.** motion 25
- **State.** Fixed.
- **Found by** a model tester of motion and tasks.
- **How it showed.** A deploy while the BOOL was TRUE made a second batch.
- **Cause.** The last level was carried by the task's name, and began FALSE for a new name.
- **Fix.** A renamed task is known by its `SINGLE`. Any other new level begins as the BOOL is.
- **Tests.** `EventTask.NorDoesOneThatRenamesOrAddsTheTaskOrGivesItAnotherEvent`.

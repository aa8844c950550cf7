# A slow task faults on the step budget, though a longer run does not

- **Ids.** motion 39
- **State.** Fixed.
- **Found by** a model tester of motion and tasks.
- **How it showed.** A loop of 1,500,000 rounds faulted in a task of 1 s.
- **Cause.** A task whose work fits into a slice got the plain code, which the step budget cuts.
- **Fix.** Under the rules of 0.9 it gets the code that can pause if its steps may be over the budget.
- **Tests.** `TaskSlices.ARunThatFitsItsSliceIsNotCutByTheStepBudget`.

# A stretch between `UID` and `UIE` faults if it begins near a slice's end

- **Ids.** motion 40
- **State.** Fixed.
- **Found by** a model tester of motion and tasks.
- **How it showed.** After 44 good scans, a fault said that the run had not ended.
- **Cause.** A held slice could go on for 16 operations for each step of the budget, and a step has up to 256.
- **Fix.** Under the rules of 0.9 it may go on for a whole budget. The fault's message names that cause too.
- **Tests.** `TaskSlices.AHeldStretchHasTheWholeStepBudgetWhereverItBegins`.

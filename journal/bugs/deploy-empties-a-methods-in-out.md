# A deploy left a method's `VAR_IN_OUT` NULL, with no consent

- **Ids.** operator5 2
- **State.** Fixed.
- **Found by** a model tester of the operator's tools.
- **How it showed.** The argument was renamed, or the block got its first method. A method that ran before the block's body then faulted.
- **Cause.** The plan counted on each call to set a `VAR_IN_OUT` again before anything used it.
- **Fix.** One that a method may use when it is called from outside counts as a reference, so such a deploy needs consent. Only a call knows its new target.
- **Test.** `OnlineChange.AsksBeforeAMethodMayMissItsInOut`.

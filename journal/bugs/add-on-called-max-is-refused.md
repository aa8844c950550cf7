# An add-on instruction called Max is refused

- **Ids.** engineer 22
- **State.** Fixed.
- **Found by** a model tester of real projects.
- **How it showed.** The message named no place in the user's code.
- **Cause.** Its type hid the function that the importer's library calls.
- **Fix.** A data type hides no standard function in a call.
- **Tests.** `LogixNames.AnAddOnMayHaveThatOfAStandardFunction`.

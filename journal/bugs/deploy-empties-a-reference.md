# An unrelated deploy makes a valid reference NULL

- **Ids.** operator5 1
- **State.** Fixed.
- **Found by** a model tester of the operator's tools.
- **How it showed.** A deploy added a variable, asked nothing, and the controller faulted. The reference led into a buffer or a string, to a derived structure by an alias of its base, or to a `VAR_TEMP` of a PROGRAM.
- **Cause.** A reference was followed only to variables of its own type.
- **Fix.** An alias counts as its type. A reference keeps its place within any value whose bytes keep their meanings, and follows a temporary of a PROGRAM or block by name. Where a view or a temporary may not be followed, the plan asks. See [values after a change](../values-after-a-change.md).
- **Test.** `OnlineChange.FollowsAReferenceIntoAValueOfAnotherType`, `OnlineChange.FollowsAReferenceToATemporaryOfAProgram` and `OnlineChange.FollowsAViewOfAStructureOrAsks`.
- **What failed.** An array of the same shape passed for unmoved although its enumerators had moved, so a reference to a removed element overwrote another (fixes10 3). `OnlineChange.LeadsNoReferenceFromARemovedElementToAnother` has that.

# An unrelated deploy makes a valid reference NULL

- **Ids.** operator5 1
- **State.** Open.
- **Found by** a model tester of the operator's tools.
- **How it showed.** A deploy added a variable, asked nothing, and the controller faulted. The reference led into a buffer or a string, to a derived structure by an alias of its base, or to a `VAR_TEMP` of a PROGRAM.
- **Cause.** A reference was followed only to variables of its own type.
- **Fix.** In part. An alias counts as its type, and a reference keeps its place within a number, a string or an array of those whose type stays. A layout has no temporaries, so those are still not followed.
- **Test.** `OnlineChange.FollowsAReferenceIntoAValueOfAnotherType` and `KnownBugOnlineChange.FollowsAReferenceToATemporaryOfAProgram`.
- **What failed.** An array of the same shape passed for unmoved although its enumerators had moved, so a reference to a removed element overwrote another (fixes10 3). `OnlineChange.LeadsNoReferenceFromARemovedElementToAnother` has that. A view of another type into an array of several dimensions therefore becomes NULL too.

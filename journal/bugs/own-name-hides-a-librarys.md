# A program's own name hides a library's

- **Ids.** engineer 8, values 23
- **State.** Fixed.
- **Found by** two model testers.
- **How it showed.** `Drive_Lib.MaxSpeed` gave the program's own `MaxSpeed`. A property called `Floor` made `FLOOR` unknown in the whole project.
- **Cause.** The library's name was deleted from the tokens, and the names of all members were struck from the vendors' libraries.
- **Fix.** A library's function or global becomes `.Name`, which the checker looks up among the globals. A member hides a function only in its own block. A value of a stand-in's enumeration still needs its type's name if a variable is called the same.
- **Tests.** `Surveys.NoNameOfTheProgramsOwnHidesAStandIns` and `VendorLibraries.AreHiddenByAMethodOnlyInItsOwnBlock`.

# A restore is refused after two like enumerations are renamed

- **Ids.** fixes10 8
- **State.** Fixed.
- **Found by** a model tester of the fixes.
- **How it showed.** Two enumerations with the same values both got new names. The restore could not tell which was which, although either gives the same indexes.
- **Cause.** The search for a renamed enumeration refuses any tie. Before it, a rename could shift an array in silence.
- **Fix.** A tie is refused only if the candidates give some value different numbers.
- **Test.** `Restore.TellsRenamedEnumerationsApartOnlyWhereTheirNumbersDiffer`.

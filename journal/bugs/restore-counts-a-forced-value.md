# A restore counts a forced variable as restored

- **Ids.** tools 8
- **State.** Fixed.
- **Found by** a model tester of the operator's tools.
- **How it showed.** After the release, the variable had the forced 9 and not the saved 500.
- **Cause.** A restore did not look at the forces.
- **Fix.** A variable that is forced to another value does not fit, so the restore names it and changes nothing. `--partial` restores the others.
- **Tests.** `test_a_restore_names_a_forced_value_and_changes_nothing`.

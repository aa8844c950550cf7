# After a rollback, a new variable starts with a dropped one's value

- **Ids.** sense 1
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** While the plant was off, one deploy dropped `Pressure : INT`, the next added `Pressure : REAL := 2.5`, and a third edit was rolled back. The plant started with 30.0, the old value. So it did after `--rollback --undo` of the drop. Release 0.8.0 does that with no rollback too.
- **Cause.** Any rollback cleared all [notes of dropped variables](new-variable-gets-a-dropped-value.md), and noted nothing that it dropped itself.
- **Fix.** A rollback takes the notes of the revision that it goes back to, and adds what it drops. It leaves out a variable whose change of type it undoes, so that one has its stored value back.
- **Tests.** `tests/open/cases/rollback_gives_a_new_variable_a_dropped_value.py`.

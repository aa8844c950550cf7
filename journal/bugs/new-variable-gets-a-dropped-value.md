# A new variable starts with the value of one that was dropped

- **Ids.** values 18
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** One deploy to a stopped plant dropped `Pressure : INT` with consent, and the next added `Pressure : REAL := 2.5`. The plant started with 30.0, the old value.
- **Cause.** A host carries its stored state straight to the newest program, while each deploy compares only neighbours.
- **Fix.** A deploy to a controller that has no primary notes in its revision which retained variables and members it drops, under the new key `dropped_in`. A state from before that revision gives those names no value. A deploy to a running controller clears the notes, and a rollback [goes back to its goal's](rollback-forgets-dropped-variables.md), so a drop by mistake can still be undone before the start. Hosts of 0.8.0 skip the key.
- **Tests.** `SlotTest.GivesNoLaterVariableTheValueOfOneThatARevisionHasDropped`, and `tests/open/cases/new_variable_gets_a_dropped_ones_value.py`.

# A new variable starts with the value of one that was dropped

- **Ids.** values 18
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** It takes a deploy that drops `Pressure : INT` with consent, and one that adds `Pressure : REAL := 2.5`, with no start between them. Expected. 2.5. The second plan lists it with `+`. Got. 30.0.
- **Cause.** store/slot.cpp:131 carries from the stored layout straight to the newest. The plans compare neighbours.
- **Fix to try.** Let a revision list the names that were given up since the controller last ran.
- **Test.** `tests/open/cases/new_variable_gets_a_dropped_ones_value.py`, as an expected failure.

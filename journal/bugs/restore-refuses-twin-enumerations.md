# A restore is refused after two like enumerations are renamed

- **Ids.** fixes10 8
- **State.** Open.
- **Found by** a model tester of the fixes.
- **How it showed.** Two enumerations with the same values both got new names. The restore could not tell which was which, although either gives the same indexes.
- **Cause.** The search for a renamed enumeration refuses any tie. Before it, a rename could shift an array in silence.
- **Fix.** Not tried. A tie matters only if the numbers differ.
- **Test.** `tests/open/test_edits.py`, as an expected failure.

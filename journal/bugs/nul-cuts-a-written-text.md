# A text with a NUL was cut, and a force of an empty name exited with 0

- **Ids.** None.
- **State.** Fixed.
- **Found by** a model tester of the operator's tools.
- **How it showed.** The write was confirmed, and read back shorter. `vplc force` with an empty tag listed the forces, and forced nothing.
- **Cause.** Nothing looked for the character that ends a string. The command took an empty argument for a missing one.
- **Fix.** A write is refused if any of its strings goes on after a NUL. Padding with NULs is still taken. No command takes an empty word for an argument that may be left out.
- **Test.** `Tags.TakeNoTextThatANulWouldCut` and `test_an_empty_word_is_not_a_missing_one`.

# A further input reads 0 after an online change

- **Ids.** core5 3
- **State.** Fixed.
- **Found by** a model tester of the core.
- **How it showed.** A deploy made the program read another register of a slow sensor. It read 0 while the status byte said current.
- **Cause.** %I ends after the program's last variable, and only a new reading was put there.
- **Fix.** The scan of the change takes those inputs from each valid device's last reading. For a coupler the change waits until it has answered for that scan, unless the program can tell that it is silent. A halted program changes at once, and then waits for that coupler as for an added one. See [values after a change](../values-after-a-change.md).
- **Test.** `test_a_further_input_never_reads_zero_while_it_counts_as_current`, and `FurtherInputs.*`.

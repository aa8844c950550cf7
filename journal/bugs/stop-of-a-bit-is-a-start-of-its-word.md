# The stop of a bit is refused if its word has a stop value too

- **Ids.** wires 6
- **State.** Fixed.
- **Found by** a model tester of the clients and connectors, on real processes.
- **How it showed.** One OPC UA request cleared two Run bits of a command word. The second got `BadInvalidState`, and its motor ran on. No release had this.
- **Cause.** Any write to a part of the word counted as a start of the word, which the first stop overtook.
- **Fix.** A part counts as a start only if it has bits that are neither stops nor releases.
- **Tests.** `test_the_stop_of_a_bit_is_no_start_of_its_word`.

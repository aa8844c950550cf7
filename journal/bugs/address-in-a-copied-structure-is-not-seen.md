# An address that MEMCPY copies into an integer is not seen

- **Ids.** H3
- **State.** Open.
- **Found by** a model that fixed the rest of it.
- **How it showed.** It is what stays of [addresses that reached an integer unseen](address-reaches-an-integer-unseen.md). After a deploy, the program wrote 7 over a confirmed setpoint.
- **Cause.** The compiler follows addresses through assignments, calls and pointers, but not through copies of bytes.
- **Fix to try.** Count the target of a copy as holding an address if its source has a pointer.
- **Test.** `tests/open/cases/address_in_a_copied_structure_overwrites_a_value.py`, as an expected failure.

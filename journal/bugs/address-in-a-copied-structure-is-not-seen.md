# An address that MEMCPY copies into an integer is not seen

- **Ids.** H3
- **State.** Fixed.
- **Found by** a model that fixed the rest of it.
- **How it showed.** It is what stayed of [addresses that reached an integer unseen](address-reaches-an-integer-unseen.md). After a deploy, the program wrote 7 over a confirmed setpoint.
- **Cause.** The compiler followed addresses through assignments, calls and pointers, but not through copies of bytes.
- **Fix.** `st/image/byte_copies.cpp` lists what each `MEMCPY` and each use of a pointer may read and write. Where the two sides have different types, any part of the one may land in any part of the other. Copies between like structures and `MEMSET` still ask nothing. A program that passes several kinds of structure through one `PVOID`, some with pointers in them, may be asked needlessly.
- **Tests.** `OnlineChange.SeesAnAddressReachAnIntegerAmongOtherBytes`, and `tests/open/cases/address_in_a_copied_structure_overwrites_a_value.py`.

# MEMCPY of a time gives nanoseconds, and overruns

- **Ids.** engineer 7
- **State.** Open. The overrun is refused and the copy is named, but the bytes still differ.
- **Found by** a model tester of real projects.
- **How it showed.** A record with a `TIME` was copied into two words. It gave 1,500,000,000 for 1,500, and overwrote the next variable.
- **Cause.** A time has eight bytes of nanoseconds here, and four of milliseconds in TwinCAT.
- **Fix.** A copy between a time and other bytes is refused if its constant length overruns the other variable. Any other gets a warning, since a copy to a buffer and back is right. The bytes still differ: another size of `TIME` would change every stored state. Copies through pointer variables are not seen.
- **Tests.** `VendorLibraries.ACopyBetweenTimesAndOtherBytesIsRefusedOrNamed`.
- **Expected failure.** `tests/open/cases/memcpy_of_a_time_gives_nanoseconds.py`.

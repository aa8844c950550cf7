# MEMCPY of a time gives nanoseconds, and overruns

- **Ids.** engineer 7
- **State.** Open for a program that has a pointer to a time, or takes the address of one for anything but such a copy.
- **Found by** a model tester of real projects.
- **How it showed.** A record with a `TIME` was copied into two words. It gave 1,500,000,000 for 1,500, and overwrote the next variable.
- **Cause.** A time has eight bytes of nanoseconds here, and four of milliseconds in TwinCAT.
- **Fix.** A copy whose constant length is TwinCAT's size of the variable, or whose other side has just that size, converts each time and lays the rest out as TwinCAT does. So does every copy with `SIZEOF`, if such copies are the program's only way to the bytes of a time. The compiler finds that out in one check, and then checks again. Any other copy is refused if it overruns, and otherwise gets a warning.
- **Why the rest stays.** A buffer is often read back through a pointer variable, which the compiler cannot follow. That is right today, and converting one direction would break it. Another size of `TIME` would change every stored state.
- **Tests.** `VendorLibraries.ACopyThatFitsOnlyTheToolsBytesOfTimesGetsThose`, `EveryCopyOfATimeGetsTheToolsBytesIfNoPointerCouldSeeOthers`, `ATimeThatIsReadBackThroughAPointerSurvives` and `ACopyBetweenTimesAndOtherBytesIsRefusedOrNamed`, and `tests/open/cases/memcpy_of_a_time_gives_nanoseconds.py`.
- **Expected failure.** `KnownBugVendorLibraries.ACopyOfATimeGetsTheToolsBytesBesideAPointerToOne`.

# Pointers and wider variables missed a variable that shared a member's memory

- **Found by** a model tester of the fixes at [`%Q`](wired-output-covers-variable.md) and [`%M`](wired-memory-undoes-assignment.md), with `pointer_from_shared_variable_hits_others` and `wider_reader_misses_shared_bit`. No release had it.
- **How it showed.** A loop over `%M` from `ADR(First)` overwrote a block's other members. A word did not show a bit within it that the statement before had set.
- **Cause.** The code had those variables in the wired member, and the rest of the area where it was.
- **Fix.** A member shares nothing if a variable within it has its address taken, or a wider one overlaps it. Nor does it if the program follows pointers and takes any address in that area.
  It is then copied over its address as in 0.4.0, and each assigned variable within it draws a warning.
- **Test.** `WiredMemory.LeavesAPointerInTheAreaThatItWasTakenFrom`, `LetsAPointerFromOutsideSeeVariablesWithinIt` and `LetsAWiderVariableSeeVariablesWithinIt`.
  `WiredOutput.SharesOneBitAndLeavesANarrowerMemberItsOwn` read its result through a wider variable, and now reads the bits.
- **Cost.** None in a scan. In those programs the member undoes assignments again, even if the wider variable is never used, or the address only goes to a `VAR_IN_OUT`.

# Pointers and wider variables missed a variable that shared a member's memory

- **Found by** a model tester of the fixes at [`%Q`](wired-output-covers-variable.md) and [`%M`](wired-memory-undoes-assignment.md), with `pointer_from_shared_variable_hits_others` and `wider_reader_misses_shared_bit`. No release had it.
- **How it showed.** A loop over `%M` from `ADR(First)` overwrote a block's other members. A word did not show a bit within it that the statement before had set.
- **Cause.** The code had those variables in the wired member, and the rest of the area where it was.
- **Fix.** A member shares nothing if a variable within it has its address taken, or a wider one overlaps it. Nor does it if the program follows pointers and takes any address in that area.
  At first it then undid assignments, with a warning. Now [the code keeps both places in step](wired-memory-undoes-assignment.md#wider-variables-and-pointers).
- **Test.** `WiredMemory.LeavesAPointerInTheAreaThatItWasTakenFrom`, `LetsAPointerFromOutsideSeeVariablesWithinIt` and `LetsAWiderVariableSeeVariablesWithinIt`.
  `WiredOutput.SharesOneBitAndLeavesANarrowerMemberItsOwn` was changed to read single bits, which a model reader judged weaker. It reads the whole word again.
- **Cost.** See there.

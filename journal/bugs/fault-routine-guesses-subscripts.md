# With a fault routine, other subscripts fault than without

- **Ids.** engineer 14, engineer 15
- **State.** Fixed.
- **Found by** a model tester of real projects.
- **How it showed.** `LES(I,5)EQU(Table[I],0)` faulted at an `I` of 5 once the project had a fault routine. A bad subscript in a `JSR`'s result ran no routine.
- **Cause.** The importer guessed which operands an instruction works out.
- **Fix.** [It tests the subscripts of the statements that the instruction becomes](../logix-faults.md). That covers `FAL`, `FSC` and `FOR` too.
- **Tests.** `LogixFaults.TheRoutinesRunJustWhereAProjectWithNoneFaults`.

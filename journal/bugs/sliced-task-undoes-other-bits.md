# A sliced task undoes what others wrote to the other bits of an output word

- **Ids.** motion 1, motion 2
- **State.** Fixed.
- **Found by** a model tester of motion and tasks.
- **How it showed.** A continuous task blinked `Card.0`. Twelve confirmed writes to other bits were undone, and a motor that a quicker task had turned off came on again.
- **Cause.** A run that changed one bit of a number held all of it, and put all of it back at its end.
- **Fix.** Under the rules of 0.9 a number goes by the bit if the program may assign a part of it: by a bit's name, a mask, a narrower variable at its address, a pointer or a reference. See [the design](../run-barrier.md#outputs).
- **Tests.** `TaskSlices.ARunChangesOnlyTheBitsOfANumberThatItAssigns` and `NorDoesItTurnOnAPointOfALogixCardThatAnotherHasTurnedOff`.

# A safety program that is exported by itself runs

- **Ids.** engineer 18
- **State.** Fixed.
- **Found by** a model tester of real projects.
- **How it showed.** It ran with no word.
- **Cause.** Only a task's class was tested.
- **Fix.** A program's class is too.
- **Tests.** `LogixParts.ASafetyProgramIsRefusedByItselfToo`.

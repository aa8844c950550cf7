# A user-defined major fault of Logix is a plain call

- **Ids.** engineer 10
- **State.** Fixed.
- **Found by** a model tester of real projects.
- **How it showed.** `JSR(Trouble,1,999)` to the program's fault routine left the burner on.
- **Cause.** A `JSR` may give more inputs than its routine takes.
- **Fix.** With an input, a `JSR` to a fault routine that takes none raises a fault of type 4 with that code. 1756-UM001M lists the codes 990 to 999 as user-defined. The page of 1756-PM014 on this `JSR` could not be opened in three searches, so `vplc check` lists each as unconfirmed. The choice is the one that stops the outputs.
- **Tests.** `LogixFaults.AJumpToTheFaultRoutineWithACodeRaisesIt`.

# An `Execute` that stays TRUE through a restart can move an axis

- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** `MC_Power` was in a task of 10 ms, and `MC_MoveRelative` in the second of two tasks of 50 ms, with a retained TRUE as its `Execute`. In `vplc run`, a virtual axis moved from the third scan on. In a plant, a Logix rung that stayed true moved a virtual axis by its increment again at each `vplc start`.
- **Cause.** A block's first call sees an edge. That is usually refused, since the axis has no power in the first scan, but a slow task may first run later. Logix's prescan clears `EN`, as Rockwell's manual says, and a virtual axis needs no `MSO`.
- **Fix.** No axis takes a command to move in the first run of any task after a start. [The motion entry](../motion.md#commands-that-are-held-through-a-restart) has the options.
- **Test.** `Change.ARestartMovesNothingByACommandThatIsHeldInASlowTask` and `Logix.ARungThatStaysTrueThroughAStartMovesNothing`.

# TwinCAT's MC_Stop loses its hold in a bounce

- **Ids.** motion 22
- **State.** Fixed.
- **Found by** a model tester of motion.
- **How it showed.** It showed `Done` with `Execute` TRUE while its axis obeyed a move.
- **Cause.** The fall released the axis, and the next edge was ignored since the block was busy.
- **Fix.** It lets go only once the axis stands.
- **Tests.** `TwinCat.AStopHoldsThoughItsExecuteBouncesWhileItBrakes`.

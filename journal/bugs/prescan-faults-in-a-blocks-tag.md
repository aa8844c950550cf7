# The prescan faults on a subscript in an FBD block's tag

- **Ids.** engineer 23
- **State.** Fixed.
- **Found by** a model tester of real projects.
- **How it showed.** A `FOR` had left its index one past the array, so the controller never started.
- **Cause.** `EnableIn` and `EnableOut` were written with no guard.
- **Fix.** They are guarded like the rest.
- **Tests.** `LogixSheets.ThePrescanLeavesOutABlockWhoseSubscriptIsOutOfRange`.

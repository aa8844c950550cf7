# A safety module's output keeps its saved TRUE

- **Ids.** engineer 6
- **State.** Fixed.
- **Found by** a model tester of real projects.
- **How it showed.** With `leave_out`, a motor ran on a safety output that nothing wrote, and the plant was accepted.
- **Cause.** Every output tag counted as this controller's.
- **Fix.** Those of a safety connection count as inputs, so they need an address, a link or `unwired`.
- **Tests.** `LogixParts.TheOutputOfASafetyConnectionIsAnInput`.

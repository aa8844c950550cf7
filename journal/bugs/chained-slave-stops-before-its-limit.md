# The slave of a slave stops before a limit that it would keep

- **Ids.** axes 3
- **State.** Fixed.
- **Found by** a model tester of the fixes to motion and Logix.
- **How it showed.** Of 467 random moves that ended at a limit, 359 stopped the second of two gears with `mcErrorLimit`, and as many a gear behind a cam. Release 0.8.0 made 1,300 with no error.
- **Cause.** [The check of limits](../motion-limits-and-breaks.md) counted the ramp of a gear's own master only.
- **Fix.** It follows the gears up to the axis that leads them, and counts that one's move or cam.
- **Tests.** `ChainedGear.ReachesItsLimitIfTheAxisThatLeadsItEndsThere`.

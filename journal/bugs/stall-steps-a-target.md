# A stall within a long watchdog steps a drive's target

- **Ids.** motion 34
- **State.** Fixed.
- **Found by** a model tester of motion.
- **How it showed.** After a stall of 0.38 s an enabled drive's target stepped by 7 periods' way.
- **Cause.** Only `MaxLag` limited the step, and it is 0 by default.
- **Fix.** With no `MaxLag`, a moving drive whose scan comes over five periods after the last makes a quick stop.
- **Tests.** `Feedback.AStallNeverStepsATargetByOverFivePeriods`.

# The history tells of a loss just after the start that ended it

- **State.** Open.
- **Found by** a model tester, in [the outside check](../outside-check-0.8.0.md), seed 4530075.
- **How it showed.** On busy CPUs, c resumed a controller. Host a recorded `lost`, "runs on no host that answers", dated 56 ms after c's `started`. No later `started` or `running` followed, though the controller ran.
- **Cause.** From reading: the recorder takes two surveys that the primary's host does not answer for a loss, and that host has no change to record afterwards. 0.7.0 has the same rule.
- **Test.** None yet: it was seen once in 300 resumes.

# The history tells of a loss just after the start that ended it

- **State.** Fixed.
- **Found by** a model tester, in [the outside check](../outside-check-0.8.0.md), seed 4530075.
- **How it showed.** On busy CPUs, c resumed a controller. Host a recorded `lost`, "runs on no host that answers", dated 56 ms after c's `started`. No later `started` or `running` followed, though the controller ran.
- **Cause.** Two surveys that the primary's host does not answer count as a loss. A primary answers a `lost` with `running`, but only if that is the newest entry. After a start it writes one with no event, which was dated later and hid the `lost`.
- **Fix.** That entry is dated with the start. Also, two surveys no longer count together if the history has learned of a start between them.
- **Test.** `HistoryTest.ALossThatIsToldJustAfterAStartIsEnded` forces that order. The rule for surveys has no test.

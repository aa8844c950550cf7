# A deploy put a wired member's value over a retained variable

- **Found by** a model tester of the fixes to wired members: `stopped_deploy_wipes_retained` and `moved_wire_wipes_retained`. No release has it.
- **How it showed.** A confirmed 1234 in a `RETAIN` variable at `%MW2` became 0, with no warning. A block read that word through a wired member. It took a deploy between a restart and the first scan, or one that moved the wire there.
- **Cause.** The fix for [N32](n32-located-retain-in-block-is-lost.md) copies a carried member to its address, and did so last of all.
- **Fix.** A variable that is carried to that address is written again after it.
- **Tests.** `WiredMember.LeavesARetainedVariableItsValueInADeployBeforeTheFirstScan` and `WiredMember.LeavesItsValueToAVariableThatItIsMovedTo`.
- **Cost.** A member that is moved onto a variable takes that variable's value, as in 0.4.0.

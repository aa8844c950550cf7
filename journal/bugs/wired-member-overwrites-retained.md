# A deploy put a wired member's value over a retained variable

- **Found by** a model tester of the fixes to wired members: `stopped_deploy_wipes_retained` and `moved_wire_wipes_retained`. No release has it.
- **How it showed.** A confirmed 1234 in a `RETAIN` variable at `%MW2` became 0, with no warning. A block read that word through a wired member. It took a deploy between a restart and the first scan, or one that moved the wire there.
- **Cause.** The fix for [N32](n32-located-retain-in-block-is-lost.md) copies a carried member to its address, and did so last of all.
- **Fix.** That copy leaves out the bits of retained variables that are carried there.
- **What failed.** We first wrote every variable at that address again afterwards. A second model tester showed that this lost values too: the address is itself a carried variable, so shifted wires got their neighbours' values
  (`shifted_wires_swap_retained`), and an array over all of `%M` was written over a variable that had moved (`retaken_step_wipes_moved_retained`).
- **Tests.** `WiredMember.LeavesARetainedVariableItsValueInADeployBeforeTheFirstScan`, `WiredMember.LeavesItsValueToAVariableThatItIsMovedTo` and `WiredMember.KeepsItsValueWhenItsWireShiftsToItsNeighboursAddress`.
- **Cost.** A member that is moved onto a retained variable takes that variable's value, as in 0.4.0. This fix [was not enough](carry-loses-wired-values.md).

# An add-on instruction runs on after its fault

- **Ids.** engineer 3
- **State.** Fixed.
- **Found by** a model tester of real projects.
- **How it showed.** A lookup in it faulted, a routine cleared that, and its next rung opened a valve.
- **Cause.** Only the one instruction was left out.
- **Fix.** The fault ends that add-on instruction and all that enclose it. Their outputs are not copied, and the rung goes on false.
- **Tests.** `LogixFaults.AClearedFaultEndsTheAddOnsThatItIsIn`.

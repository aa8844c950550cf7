# A host whose clock stood still writes old outputs

- **Ids.** U7, A8
- **State.** Open. [No fix is possible](../devices-without-a-fix.md) for the first send, or for a host that is also cut off.
- **Found by** a model's review of the manual's limits.
- **How it showed.** By reading: after a pause of its virtual machine, it writes beside the new primary for up to 1.15 periods.
- **Cause.** The lease and the filter go by `CLOCK_MONOTONIC`.
- **Fix.** Before each round of requests, a host compares that clock with `CLOCK_BOOTTIME`. After a suspend, no lease counts whose scan began earlier. Only a round that the suspend itself has interrupted still goes out.
  A hypervisor that stops every clock can do so between any last check and the write. The machine then has the very state that it would have without the pause, so it writes, and a stock device cannot refuse.
- **Test.** `KnownBugDevices.AHostWhoseClockStoodStillWritesNothingOld`. `Steward.SendsNothingAfterASleepUntilAScanHasBegunSince` has the suspend.
- **Second reader.** A second model agrees that a pause between the last check and the write has no fix. Asking the calendar or the hypervisor about other pauses is untried.
- **Tried.** A primary ended its lease at the first record of a later epoch that was four scans ahead. In the simulator that changed nothing, and it was taken out. A host that wakes from a pause of 1 s already stops as it reads what its successor has sent: it wrote one old round in one phase of twelve, and none in the others. `PausedMachine.WritesAtMostOneRoundIfItHearsItsSuccessor` keeps that. A machine that drops packets while it is paused was not tried.

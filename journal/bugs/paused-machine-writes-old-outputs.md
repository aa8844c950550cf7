# A host whose clock stood still writes old outputs

- **Ids.** U7, A8
- **State.** Open. [No fix is possible](../devices-without-a-fix.md) for the first send. The rest of the lease could end at any sign of a later epoch, which has not been tried.
- **Found by** a model's review of the manual's limits.
- **How it showed.** By reading: after a pause of its virtual machine, it writes beside the new primary for up to 1.15 periods.
- **Cause.** The lease and the filter go by `CLOCK_MONOTONIC`.
- **Fix.** Before each round of requests, a host compares that clock with `CLOCK_BOOTTIME`. After a suspend, no lease counts whose scan began earlier. Only a round that the suspend itself has interrupted still goes out.
  A hypervisor that stops every clock can do so between any last check and the write. The machine then has the very state that it would have without the pause, so it writes, and a stock device cannot refuse.
- **Test.** `KnownBugDevices.AHostWhoseClockStoodStillWritesNothingOld`. `Steward.SendsNothingAfterASleepUntilAScanHasBegunSince` has the suspend.
- **Second reader.** A second model agrees that a pause between the last check and the write has no fix. Asking the calendar or the hypervisor about other pauses is untried.

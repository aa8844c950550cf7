# A device that tripped during a shutdown is not locked at the next start

- **State.** Fixed. 0.7.0 has it too.
- **Found by** a model tester, in [the outside check](../outside-check-0.8.0.md), seed 2019241.
- **How it showed.** A primary died during a shutdown. Its successor took a stop, but had no third host, and so no lease. A `stay_safe` device took no safe values, and tripped on its own watchdog. After the restart it was not locked, and `vplc start` drove it with no reset. The manual says that any trip locks.
- **Cause.** The last host of a stopped plant that is shut down in turn has no lease, so a device that falls silent then was not counted as tripped. That is right only for one which has its safe values. A run could also end before the `watchdog` of a device that was left on had passed.
- **Fix.** The exception no longer covers a device that may still be on. The scan that ends a run also locks each device that it leaves on. Neither rule is enough alone: a device can trip and take its safe values later, or be left on with a `watchdog` that outlasts the run.
- **Tests.** `SafeDevices.OneThatAStoppedRunLeavesOnIsLockedAtTheNextStart` and `SafeDevices.OneThatTripsAsAStoppedRunEndsIsLockedThoughItTakesSafeValuesLater`. They hang the device, where the seed took the lease away. Both leave it unfed and on.

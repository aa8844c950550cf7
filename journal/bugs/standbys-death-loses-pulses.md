# A standby's or tie-breaker's death lost latched pulses

- **Ids.** takeover 2
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** Three pulses of 16 were lost at a Modbus device that was polled every 10 ms under a period of 500 ms. That [was told](pause-in-reading-loses-pulses-untold.md), but they were gone.
- **Cause.** A Modbus device was not read without a lease. That ends 0.15 of a period after the next scan was due, while the claim that votes a dead standby out begins at 0.35.
- **Fix.** A scan no longer waits for a witness once the last has given its lease. And a device with latched inputs is read for half a period more after the lease, with no write. A successor may have read those edges too, so a handover passes on only the ones that were read under a lease.
- **Cost.** If any request feeds such a device's own watchdog, and its primary is cut off with no successor, its outputs drop half a period later.
- **Tests.** `LateEdges.NoPulseIsLostWhenAnyHostButThePrimaryDies` and `ModbusDriver.AfterItsLeaseItOnlyReadsAndOnlyForAsLongAsItMay`.

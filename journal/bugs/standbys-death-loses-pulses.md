# A standby's or tie-breaker's death loses latched pulses

- **Ids.** takeover 2
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** It is what stays of [pulses that were lost untold](pause-in-reading-loses-pulses-untold.md). Three of 16 are still lost.
- **Cause.** A Modbus device is not read without a lease, which ends while a scan waits for a dead host.
- **Fixed in part.** A scan no longer waits for a witness once the last has given its lease, so a tie-breaker's death loses none. Nor does that of one of two standbys (`LateEdges.NoPulseIsLostWhenTheTieBreakerOrOneOfTwoStandbysDies`).
- **What is left.** A scan is secure without an only standby once a claim has voted that one out. The claim begins 0.35 of a period late, and the lease ends at 0.15.
- **Test.** `tests/open/cases/standbys_death_loses_a_devices_pulses.py`, as an expected failure.

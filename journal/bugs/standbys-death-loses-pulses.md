# A standby's or tie-breaker's death loses latched pulses

- **Ids.** takeover 2
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** It is what stays of [pulses that were lost untold](pause-in-reading-loses-pulses-untold.md). Three of 16 are still lost.
- **Cause.** A Modbus device is not read without a lease, which ends while a scan waits for a dead host.
- **Fix to try.** Do not let a scan with devices wait past its lease for a witness.
- **Test.** `tests/open/cases/standbys_death_loses_a_devices_pulses.py`, as an expected failure.

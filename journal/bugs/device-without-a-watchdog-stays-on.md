# A device with no watchdog of its own holds its outputs for good

- **Ids.** U13, A5
- **State.** Open. The last host could write the safe values once a heartbeat in the device stands still. That has not been tried. [devices-without-a-fix.md](../devices-without-a-fix.md) has the argument for a cut cable.
- **Found by** a model's review of the manual's limits.
- **How it showed.** After a cut cable or two deaths, the outputs stayed on.
- **Cause.** No host can or may write then, and `own_watchdog` is neither required nor tested.
- **Fix.** None. Once its cable is cut, nothing that a host does reaches the device. The last host of three sees the same as one that is cut from the other two, whose `safe` would fight a sound primary after one fault.
- **Passed over.** A required `own_watchdog` would only be the user's word. A test would have to switch real outputs on and abandon them, and then read back what many devices do not show.
- **Test.** `KnownBugDevices.TwoDeathsLeaveNoOutputOn`.
- **Second reader.** A second model found that the proof does not cover two deaths, since the survivor still reaches the device. To try: a heartbeat register, on whose standstill the survivor writes `safe`. Or require `own_watchdog` or consent.

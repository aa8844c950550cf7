# A device with no watchdog of its own holds its outputs for good

- **Ids.** U13, A5
- **State.** Open for a device whose description says `own_watchdog = "none"`, and for a plant that has not been deployed under the rules of 0.9. [devices-without-a-fix.md](../devices-without-a-fix.md) has the argument for a cut cable.
- **Found by** a model's review of the manual's limits.
- **How it showed.** After a cut cable or two deaths, the outputs stayed on.
- **Cause.** No host can or may write then, and `own_watchdog` was neither required nor tested.
- **Fix.** A deploy is refused until each Modbus device with outputs states its `own_watchdog`, or waives it. A rollback is not. `DirectDevices.ThoseWithOutputsAndNoStatedWatchdogOfTheirOwnAreNamed` and `test_a_deploy_needs_each_devices_own_watchdog` hold that.
- **Why no more.** Once its cable is cut, nothing that a host does reaches the device. The last host of three sees the same as one that is cut from the other two, whose `safe` would fight a sound primary after one fault.
- **Passed over.** `own_watchdog` is only the user's word. A test of it would have to switch real outputs on and abandon them, and then read back what many devices do not show.
- **Test.** `KnownBugDevices.TwoDeathsLeaveNoOutputOn`.
- **Second reader.** A second model found that the proof does not cover two deaths, since the survivor still reaches the device. To try: a heartbeat register, on whose standstill the survivor writes `safe`. That is not built: it needs a new key and a register that the device reads back, and a host with no lease would write.

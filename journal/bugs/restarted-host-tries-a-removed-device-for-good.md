# A restarted host tries a removed device for good

- **Ids.** wires 11
- **State.** Fixed.
- **Found by** a model tester. Release 0.8.0 does not have it.
- **How it showed.** A silent Modbus device with `own_watchdog = "1s"` was removed, and the hosts restarted in turn. It was never given up, so its alarm stayed, and no other controller could have its address.
- **Cause.** The description no longer has the device. Only a host that had run since before the deploy remembered its `own_watchdog`.
- **Fix.** The primary notes that in the replicated state, as a second bit of `DeviceRecord::may_be_on`. The layout is unchanged, and release 0.8.0 only compares that byte with zero. It costs two tests of a bit for each device and scan. The minute begins anew with each change of primary.
- **Test.** `SafeDevices.ARemovedOneWithAWatchdogOfItsOwnIsGivenUpThoughAllHostsHaveRestarted`.

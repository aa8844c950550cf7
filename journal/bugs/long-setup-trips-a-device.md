# A change of primary trips a device with a long `setup`

- **Ids.** devices 17
- **State.** Fixed.
- **Found by** a model tester of stock Modbus devices.
- **How it showed.** A device with 30 `setup` registers tripped in each drain. A slow device did too, and [still does now and then](drain-trips-a-slow-device.md).
- **Cause.** The successor must write all of `setup` and finish an exchange in what is left of `watchdog`.
- **Fix.** A new connection still begins with all of `setup`, since some devices want that first. Once only a third of `watchdog` is left, exchanges go between its requests. If the device refuses one, the rest of `setup` comes first, as before. That is never done after a failure, which may have been a reboot. The outputs can thus hold for two thirds of `watchdog`, where they used to trip.
- **Tests.** `ModbusDriver.InterruptsASetupOnlyToSaveADeviceThatIsInService`, and `tests/e2e/devices/test_long_setup.py`.

# A stop calls the outputs safe while a removed device is still on

- **Ids.** wires 10
- **State.** Fixed.
- **Found by** a model tester. By reading, release 0.8.0 has it for the 10 s in which it tries such a device.
- **How it showed.** A Modbus device with no watchdog was silent while a deploy removed it. `vplc stop` then said "Its outputs are at their safe values".
- **Cause.** The answer looked only at the devices in use. The status and the shutdown also look at removed ones.
- **Fix.** While the primary still tries a removed device, the answer says that outputs may still be on, and why.
- **Test.** `tests/open/cases/stop_calls_a_removed_device_safe.py`.

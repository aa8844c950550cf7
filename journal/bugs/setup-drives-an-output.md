# A `setup` register drove an output of a stopped machine

- **Found by:** A model tester of the clients: `setup_drives_output_of_stopped_machine`.
- **Showed as:** At each new connection the speed was set to the setup's value.
- **Cause:** Only the watchdog's register was checked against the `write` blocks.
- **Fix:** `vplc check` and `vplc deploy` refuse it. A field skips it, since a stored revision must still open.
- **Tests:** `Modbus.ACheckRefusesASetupRegisterAmongTheOutputs` and `Gateway.GetsNoSetupForAnOutput`.
- **Cost:** None.

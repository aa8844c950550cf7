# A controller that was stopped and then changed says that its outputs may be on

- **State.** Open.
- **Found by** a model tester of PROFINET. Modbus devices show it too.
- **How it showed.** `vplc stop` confirmed safe outputs. A deploy changed a device's settings, which leaves the controller `lost`. Until the resume, the status said "ALARM: a silent device's outputs may be on".
- **Cause.** With no primary, `may_have_left_outputs_on` in `client/status.cpp` goes by the description alone. A lost seat reports nothing of the devices.
- **Fix.** None yet. The stored ledger has `may_be_on` for each device, but that alone is no proof, since a lost run may have driven them after its last stored scan. A seat must report that its run ended with them safe, and the status must know from all seats that no later run began.
- **Test.** `ChangedWhileStopped` in `tests/open/test_devices_status.py`.
- **Tried.** The last scan of a run stored whether every device had taken its safe values, and the status dropped the alarm if the latest run that all seats knew of had ended so. The test still failed, and the change was undone. By reading, a deploy that rebuilds a stopped controller removes its seats with no last scan, and a vacant seat reports nothing. So that deploy must first end the run as a shutdown does.

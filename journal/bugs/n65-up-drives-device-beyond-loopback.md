# `vplc up` drove a device beyond loopback after a deploy

- **Found by:** A model tester who followed up leads: `leads/up_drives_device_beyond_loopback`.
- **Showed as:** The supervisor objected, but its field had followed the revision.
- **Cause:** Only the supervisor knew the rule.
- **Fix:** It starts its fields with `--loopback`, and they leave such a coupler out of service.
- **Tests:** `LoopbackOnly.KeepsADeviceElsewhereOutOfService` and `test_up_lets_its_field_reach_no_device_beyond_loopback`.
- **Cost:** None.

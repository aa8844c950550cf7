# A device that its field had left got no `setup` and no `safe`

- **Found by:** A model tester of the fixes to revisions: `left_device_is_read_without_setup`, `device_stays_left_after_etcd_is_back`.
- **Showed as:** Hosts and etcd were off for some seconds, and the device lost power. The program then got 8000 in place of 200 as a good input. With the hosts off, one restart of etcd ended all requests to the device.
- **Cause:** The [rule](outdated-field-fights-for-device.md) that a field without etcd leaves its devices. It read on a new connection without `setup`, and only a host's frame ended it.
- **Fix:** The rule is gone.
- **Test:** `test_it_keeps_a_device_safe_until_its_hosts_return`.
- **Cost:** The bug that the rule was for came back, and has [another fix](outdated-field-fights-for-device.md) in part.

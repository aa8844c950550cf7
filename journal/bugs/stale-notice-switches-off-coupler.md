# An old notice switched off a coupler that had come back

- **Found by:** A model tester of the fixes to fields: `etcd_outage_drops_returned_coupler` and `rollback_waits_for_dismissed_coupler`. No release had it.
- **Showed as:** A coupler was removed and rolled back. At any later outage of etcd its field switched it off under the running program.
  A field that lacked etcd all along never gave it back if it had inputs, so the rollback failed.
- **Cause:** The owner sent [notices](outdated-field-fights-for-device.md) only while a coupler was gone or silent, so nothing took the last one back.
- **Fix:** The owner always sends them. A notice takes a coupler away only if it came after the field last had the newest revision, and never one that is being driven.
  The same holds for a notice from a controller's new field.
- **Tests:** `test_an_outage_of_etcd_leaves_a_coupler_that_was_removed_and_came_back`, `test_a_rollback_gets_back_a_coupler_whose_inputs_it_waits_for`.
- **Cost:** Two datagrams a second for each controller at a `vplc field`.

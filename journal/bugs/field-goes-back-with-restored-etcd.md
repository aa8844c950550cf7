# A restarted field goes back with a restored etcd

**Open.** No fix has been tried.

- **Found by:** A model tester of the fixes to fields: `restored_etcd_fields`, with `east` or `west`. Release 0.4.0 has it.
- **Shows as:** A controller moves to another field, and etcd is put back to before that. Hosts and running fields keep the newer revision. The old field, once restarted, writes `safe` to the device that the new one drives. The new one, once restarted, drops the coupler. Only the hosts raise an alarm.
- **Cause:** `newest_or_kept` takes etcd's newest revision and overwrites the newer copy. The field does not count as cut off, so it ignores notices.
- **Test:** `test_a_restart_after_a_restore_of_etcd_leaves_a_device_that_has_moved` is an expected failure.
- **To try next:** Keep the copy unless the archive's revision `supersedes` it, and count as failing meanwhile. Commands share that function and the copy, and a plant whose hosts were restored too must still go back.

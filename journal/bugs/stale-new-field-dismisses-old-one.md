# A field that had missed a rollback switched off the right field's couplers

- **Found by:** A model tester of the fixes to fields: `stale_new_field_dismisses_old_one`, also with `--nocache`. A regression of [the notices](outdated-field-fights-for-device.md).
- **Showed as:** A controller moved, its new field lost etcd, and the move was rolled back. The old field, restarted without etcd, switched off its couplers after every restart.
- **Cause:** The new field went on saying that the controller had moved, though it could not know that this still held.
- **Fix:** It says so only while it reads the revisions, or gets notices from the controller's owner.
- **Test:** `test_a_field_that_has_missed_a_rollback_leaves_the_old_field_alone`.
- **Cost:** If both lack etcd, the old field writes `safe` until an owner reaches the new one. The new one goes on for four notices' time after the last, about 2 s.
- **Not tried:** Letting the owner's notice outrank the other field's. A lost controller has no owner, and a closed segment hears none.

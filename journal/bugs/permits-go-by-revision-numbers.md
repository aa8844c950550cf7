# Permits went by the count of skipped revisions

- **Found by:** A model tester of the fixes to fields: `paused_field_keeps_permit`, and `permits first`, a regression of [an earlier fix](lock-is-lost-on-return-to-a-field.md).
- **Showed as:** A field was paused while its machine went to another field, tripped and came back. It started with no reset. And one deploy past a stopped field could cost a needless reset, since a first deploy records two revisions.
- **Cause:** Any skip voided all permits, but only if the field had been down or had failed to read the revisions. A paused one had seen no failure.
- **Fix:** On every skip the field reads the skipped revisions, and voids the permits of the machines that they had elsewhere. It voids all if one cannot be read, if there are more than 16, or if the number goes down.
- **Tests:** `StoredPermits.AreVoidIfASkippedRevisionHadTheMachineElsewhere`, `test_deploys_that_leave_the_machine_at_its_stopped_field_need_no_reset`.
- **Cost:** A field with permits takes up a revision later by those reads. Its workers do not wait.

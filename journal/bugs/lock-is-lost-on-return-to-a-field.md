# A locked machine started when it returned to an earlier field

**Open** while that field cannot read the revisions.

- **Found by:** A model tester of the fixes to fields: `lock_is_lost_on_return_to_a_field`, also with `--cut`. Release 0.4.0 has it.
- **Showed as:** A field was stopped cleanly, and its controller moved to another, where a `stay_safe` coupler tripped. After the move back the machine started with no reset.
- **Cause:** A field gave up a permit only on seeing a revision with the machine elsewhere. This one skipped that revision.
- **Fix:** Permits are stored with the revision's number, and are void if a revision that the field has skipped had the machine elsewhere. A coupler that a notice takes away earns none.
- **Tests:** `StoredPermits.AreVoidIfASkippedRevisionHadTheMachineElsewhere`, `test_a_machine_that_has_been_at_another_field_meanwhile_needs_a_reset`.
- **Cost:** A reset if [a skipped revision](permits-go-by-revision-numbers.md) cannot be read. A file of 0.4.0 names no revision, and holds.
- **Open:** A field that starts without the revisions cannot know what it has skipped. One that ran all along, and that the other field never reached, keeps the coupler in service and unlocked.
  `test_it_needs_that_reset_also_if_the_field_still_lacks_the_revisions` is an expected failure.
- **To try next:** Put the revision that built the controller in the owner's notice, and let a permit wait for one.

## Open: a device under another name

A model tester of the last fix showed it with `alias_keeps_permit`. A permit names its device as the description does, so a skipped revision that has it at another field as `localhost`, and not `127.0.0.1`, leaves the permit good.
0.4.0 has it too, and voiding all permits at any skip had hidden it. No fix was tried. Next: void a permit if a skipped revision has any device of that port and unit elsewhere.
`test_it_needs_that_reset_also_if_the_other_field_had_it_by_name` is an expected failure.

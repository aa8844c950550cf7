# A `stay_safe` coupler needs a reset after a clean restart of a running plant

- **Found by** a model's review of the promises that read narrower than in 0.4.0.
- **How it shows.** The hosts are stopped cleanly while the program runs, and then the field. The field is started, and then the hosts. The coupler is locked. In 0.4.0 it was not.
- **Cause.** A permit holds only if the coupler is on while a frame says that the program is stopped. Otherwise [a machine started whenever its field came back](permit-outlives-a-start.md).
- **Open.** The lock is necessary where the field comes back long after the start, and at commissioning, since an empty folder looks like one that has lost its locks.
  It is not where the field is there as the run begins. A frame could say how long ago that was. That changes the wire format, and was not tried.
- **Test.** `test_safe_outputs.StaySafeTest.test_a_clean_restart_of_the_plant_needs_no_reset` is an expected failure.

## A start just after a rebuild

- **Found by** a model tester of the fixes to fields: `race0`.
- **How it shows.** `vplc stop`, a deploy that rebuilds the controller, `resume` and `start` follow each other at once. The coupler is locked in 6 of 8 tries, and in none with a wait of 1.5 s. The status says so.
- **Cause.** Probably the same: the field takes up the revision after the start, and the new coupler never hears that the program is stopped. No fix was tried.
- **Test.** `test_a_rebuild_needs_no_reset_though_the_field_takes_it_up_after_the_start` is an expected failure. It makes the field late by keeping etcd from it.

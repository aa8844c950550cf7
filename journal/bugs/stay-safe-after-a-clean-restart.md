# A `stay_safe` coupler needs a reset after a clean restart of a running plant

- **Found by** a model's review of the promises that read narrower than in 0.4.0.
- **How it shows.** The hosts are stopped cleanly while the program runs, and then the field. The field is started, and then the hosts. The coupler is locked. In 0.4.0 it was not.
- **Cause.** A permit holds only if the coupler is on while a frame says that the program is stopped. Otherwise [a machine started whenever its field came back](permit-outlives-a-start.md).
- **Open.** The lock is necessary where the field comes back long after the start, and at commissioning, since an empty folder looks like one that has lost its locks.
  It is not where the field is there as the run begins. A frame could say how long ago that was. That changes the wire format, and was not tried.
- **Test.** `test_safe_outputs.StaySafeTest.test_a_clean_restart_of_the_plant_needs_no_reset` is an expected failure.

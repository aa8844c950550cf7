# The log is as large as if every variable were retained

- **Ids.** disks 32
- **State.** Fixed.
- **Found by** a model tester of the disks.
- **How it showed.** Twenty large controllers with 240 retained bytes in all had a log of 76 MB.
- **Cause.** Only changes are limited to the retained parts. Each rewrite stores whole images.
- **Fix.** During a run the log has the initial values of what is not retained, and from level 0.9 it [stores no zeros](../what-the-log-leaves-out.md). The end of a run is still stored whole.
- **Tests.** `SparseImage.*`, and `test_the_log_is_no_larger_for_variables_that_are_not_retained` in tests/open/test_seats_and_disks.py.

# A controller that is down to one host cannot be resumed from an older log

- **Ids.** seats 4
- **State.** Fixed.
- **Found by** model testers of release 0.8.0.
- **How it showed.** Every forced resume wanted hosts that the controller no longer had.
- **Cause.** The log had old members, and no other was left to tell of the later ones.
- **Fix.** A forced resume goes by the seats that the layout counts, if the log is from before the deploy that took most of its members away.
- **Tests.** `test_a_lone_host_is_resumed_by_force_from_a_log_that_has_other_members` in `tests/e2e/reshape/test_members.py`.

# A line runs on while its only standby could not take over

- **Ids.** takeover 13
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** It takes one fault: on two hosts with `on_standby_loss = "stop"`, the standby is cut from the couplers. Expected safe outputs, since such a copy "counts as no standby". Got a running line, `degraded` with no standbys in the status, and frames with no flag. The standby does hold each scan.
- **Cause, read.** The wait and the flag go by the group's size (src/replica/roles/primary.cpp:135), and the status by reach.
- **Fix.** The flag goes by reach too. With `"stop"`, scans run no program once no standby has had reach for half a second and three periods, in which another host can replace it. The standby stays paired, so it still has every scan and write. A newcomer is paired only once it has reach.
- **Test.** `Reach.ALineThatMustHaveAStandby*`, `Reach.AStandbyWithoutItLeavesTheOutputsFlagged`, and `tests/open/cases/line_runs_on_with_no_standby_that_could_take_over.py`.

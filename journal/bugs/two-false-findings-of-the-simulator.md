# The simulator reported a lost write and a wrong time, and both were false

- **State.** Fixed.
- **Found by** 27,000 fresh histories. A third failure, `single` 7100773, is a degraded scan [with large records on a gigabit link](kb29-large-records.md), and release 0.7.0 has it too.

## `upheaval` 7100259: "a resume lost a confirmed write"

- **How it showed.** Five hosts were stopped, and the last ran alone for 25 scans. It answered twelve calls, each as on one disk. A plain resume then did without that host.
- **Cause.** The auditor excused what one disk had only if a disk had failed. But [a resume counts a silent host as one bad disk](../one-missing-server.md#writes). One disk confirms no write of values on three hosts, which the simulator's client demands. A stop on one disk is answered as `unsaved`, and such a resume begins stopped. Forces end with any resume, and it runs the newest revision.
- **Fix.** A resume beside a silent host need not have what only one disk had. It must still have all that two had.

## `rubato` 7100346: "the scan time moved 128 ms in 105.5 ms"

- **How it showed.** A host thawed, made a late scan at 20 ms, and at once the scan that changed the period to 2 ms. The program's time was right in each.
- **Cause.** The checker measures the pace from one frame's arrival to another's, within one period. It took the late scan for one of the new period, since that was in force when its frame arrived. `vplc drill` and `vplc verify` could say the same.
- **Fix.** It begins to measure only once the longer period has passed since the change.

Both histories are tests, in `tests/sim/known_histories_test.cpp`.

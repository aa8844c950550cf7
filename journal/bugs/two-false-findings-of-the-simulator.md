# The simulator reported a lost write and a wrong time, and both were false

- **State.** Fixed.
- **Found by** 27,000 fresh histories. A third failure, `single` 7100773, is a degraded scan [with large records on a gigabit link](kb29-large-records.md), and release 0.7.0 has it too.

## `upheaval` 7100259: "a resume lost a confirmed write"

- **How it showed.** Five hosts were stopped, and the last ran alone for 25 scans. It answered twelve calls, each as on one disk. A plain resume then did without that host.
- **Seen again** in seed 7200675, the only failure of 32,400 more histories. Two hosts of six answered calls after the others had stopped. One's disk was then put back, and the other was silent.
- **Cause.** The auditor counted forces and deploys as writes. They [wait for no third disk](../one-missing-server.md#a-silent-host-and-an-old-disk), as writes of values do. Forces end with any resume, and it runs the newest revision. A stop does not wait either, and so such a resume begins stopped.
- **Fix.** A resume beside a silent host must have every confirmed write of values, however many disks had it, and need have no later force or deploy. Other resumes are judged as before.
- **Wrong guess.** The first fix excused whatever one disk had answered, and the second seed had two.

## `rubato` 7100346: "the scan time moved 128 ms in 105.5 ms"

- **How it showed.** A host thawed, made a late scan at 20 ms, and at once the scan that changed the period to 2 ms. The program's time was right in each.
- **Cause.** The checker measures the pace from one frame's arrival to another's, within one period. It took the late scan for one of the new period, since that was in force when its frame arrived. `vplc drill` and `vplc verify` could say the same.
- **Fix.** It begins to measure only once the longer period has passed since the change.

These histories are tests, in `tests/sim/known_histories_test.cpp`.

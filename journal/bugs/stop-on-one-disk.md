# A stop that one disk has is undone by its rollback

- **Ids.** J12, U15
- **State.** Fixed.
- **Last fix.** A run that ended on one disk [comes back stopped](../what-disks-prove.md#stops). A copy from the moments around the other hosts' end is [a snapshot of all disks](all-disks-go-back.md). The rest of this entry describes 0.7.0.
- **Test.** `StopOnOneDisk.*` and `tests/e2e/starts/test_one_disk.py`.
- **Found by** the audit of outages, once in about 320.
- **Cause.** Two hosts of three are down, and the third confirmed a stop. Its disk goes back to an older copy, and a plain resume runs the machine.
- **Fixed.** A stop is confirmed by as many disks as a write. It still acts at once, and its answer waits for a spare as long as a write's would. With none, the answer is `unknown` with `unsaved`, and `vplc stop` exits with 3.
  The audit no longer excuses any confirmed stop that was undone.
- **Also fixed.** If the copy is older than that, the others' [receipts](two-disks-go-back.md) show it, and the resume begins stopped. See `Receipts.AResumeSeesThatTheLastHostsDiskHasGoneBack`.
- **Tests.** `test_a_stop_acts_at_once_and_is_not_confirmed_until_two_disks_have_it`, and `ForgetfulDisk.AStopThatTwoDisksHaveOutlivesTheRollbackOfEither`.

No rule can make the unconfirmed stop last. Copy the last host's disk at time T. In one history the site loses power at T. In the other a stop follows, the site loses power, and the copy is put back.
All disks and couplers are then the same, and in the first history the resume must run the machine.

| Option | Why not |
|---|---|
| Refuse such a stop, or hold its answer for good | A stop must always work, and the operator must hear that the machine stands still |
| Answer 202 | Clients take any 2xx for a confirmation |
| Every resume begins stopped | It is sound, but the runbook of 0.5.0 for a power cut would then start nothing |
| A resume begins stopped if one state is much newer than the others | The old copy can be from before the others went down |
| Ask the couplers | They forget at a reboot, and a stop looks like a trip to them. A cycle beyond every disk's also follows from full disks. So this would stop some sound restarts, and still allow no promise |
- **Second reader.** A second model agrees that the two histories cannot be told apart. But a fix exists: every resume could begin stopped.

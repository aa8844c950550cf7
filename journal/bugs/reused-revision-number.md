# A revision's number that was given out again ran the old program

- **Found by** a model tester of the operator's tools: `reused_revision_number_runs_old_program`.
- **How it showed.** After the archive was emptied or put back, a `--stopped` deploy was in effect, and hosts ran their own revision of that number.
- **Cause.** Hosts compared only numbers.
- **Fix.** A host compares its copy with the archive's when it starts and after an outage, and takes the archive's unless that leaves values behind.
- **Test.** `test_a_number_that_is_given_out_again_is_another_revision`.
- **What failed.** The comparison was left out once the archive's number had passed the host's, so enough deploys outran it, and controllers began from initial values: `lost_revisions_guard_is_outrun`, by another model tester.
  Now the host compares the revision of its own number (`test_no_number_of_deploys_to_a_new_etcd_leaves_values_behind_unasked`).
  Where `--keep-revisions` had deleted that one, the guard was still passed by. So each revision names its last 1,000 ancestors (`test_nor_do_deploys_that_delete_the_older_revisions`).
  Comparing seats whenever the number is gone was rejected: it would stop a host that has only missed several sound moves.
- **Cost.** One more read of the revision at a start, and of the one before in a deploy. Up to 11 KB in each revision.

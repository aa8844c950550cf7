# A revoked token works again once all hosts have old folders

- **Ids.** J17, U26
- **State.** Fixed.
- **Found by** a model that read the journal.
- **How it showed.** With no etcd, or one that is put back too, the token wrote again.
- **Cause.** Nothing that the hosts read has the revocation any more.
- **Fix.** `revoke` leaves a note in its keys folder, which every host there reads. Each host now also notes what it stores, before it says that it has saved it. It has a file of its own, since hosts that share a folder would overwrite each other's.
- **What no fix can do.** Whole machines that all go back equal a plant that never revoked the token. Tokens that expire would only bound that. They were not built: by default they would one day stop a SCADA that nobody had touched, and as an option they would fix nothing.
- **Test.** `test_a_token_stays_revoked_when_all_hosts_get_old_folders` and `test_so_does_one_that_was_revoked_from_a_desk` in `tests/e2e/access/test_token_lists.py`.

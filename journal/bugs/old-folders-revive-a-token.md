# A revoked token works again once all hosts have old folders

- **Ids.** J17, U26
- **State.** Open for a revocation from a machine with no host, or whose host is off or has lost its keys folder too. Otherwise it is fixed.
- **Found by** a model that read the journal.
- **How it showed.** With no etcd, or one that is put back too, the token wrote again.
- **Cause.** Nothing that the hosts read has the revocation any more.
- **Fix.** `revoke` already left a note in its keys folder, which only a lone host read. Now every host reads its own.
- **What stays.** Hosts that have no note cannot tell this from a plant that never revoked the token. Tokens that expire would bound it. `test_so_does_one_that_was_revoked_from_a_desk` shows it.
- **Test.** `test_a_token_stays_revoked_when_all_hosts_get_old_folders` in `tests/e2e/access/test_token_lists.py`.

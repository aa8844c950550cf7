# After a clean stop, three hosts start only together

- **Ids.** U38
- **State.** Open.
- **Found by** a model's review of the stated limits.
- **How it showed.** One server did not boot, and every line waited for `resume --force`.
- **Cause.** Either of the other two disks may be an older copy, which hides a run on the silent host.
- **Fix.** It needs a record of the last start outside the three disks. [Here is why](../one-missing-server.md#a-clean-stop-on-three-hosts).
- **Narrowed.** Couplers that stayed on are now that record. With none it takes the operator's word, by `--force` or by `trust_disks`.
- **Test.** `test_two_hosts_start_after_a_clean_stop` in `tests/open/test_seats_and_disks.py`.

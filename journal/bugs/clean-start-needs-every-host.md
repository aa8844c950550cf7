# After a clean stop, three hosts start only together

- **Ids.** U38
- **State.** Open.
- **Found by** a model's review of the stated limits.
- **How it showed.** One server did not boot, and every line waited for `resume --force`.
- **Cause.** Either of the other two disks may be an older copy, which hides a run on the silent host.
- **Fix.** It needs a record of the last start outside the three disks. [Here is why](../one-missing-server.md#a-clean-stop-on-three-hosts).
- **Narrowed.** A coupler that stayed on is now that record. With none, a plain resume will do, and `after_power_loss = "restart"` needs no operator.
- **Test.** `test_two_hosts_start_after_a_clean_stop` in `tests/open/test_seats_and_disks.py`.

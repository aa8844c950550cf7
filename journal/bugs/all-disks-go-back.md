# Writes and stops are lost if all disks go back

- **Ids.** U2, U15
- **State.** Open, with [no possible fix](../what-disks-prove.md#what-no-rule-can-do). The manual states it as [an assumption](../../docs/faults.md#what-vplc-assumes).
- **Found by** a model's review of the stated limits. It is what stays of [two disks that go back](two-disks-go-back.md), and of [a stop on one disk](stop-on-one-disk.md).
- **Nearest safe behaviour.** If a coupler stayed on, and is over 3 s ahead of the disks, the resume begins stopped. See `AllDisksGoBack.CouplersThatStayedOnKeepTheMachineStopped`.
- **Test.** `test_a_write_outlives_disks_that_are_all_put_back` and `test_a_stop_outlives_the_disks_that_had_it` in `tests/open/test_seats_and_disks.py`.

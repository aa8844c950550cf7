# Writes and stops are lost if all disks go back

- **Ids.** U2, U15, A2, leads 38
- **State.** Open. The disks alone allow [no fix](../what-disks-prove.md#what-no-rule-can-do). The manual states it as [an assumption](../../docs/faults.md#what-vplc-assumes).
- **Found by** a model's review of the stated limits. It is what stays of [two disks that go back](two-disks-go-back.md), and of [a stop on one disk](stop-on-one-disk.md).
- **Partly mended.** Each host [notes its log's position in etcd and in its cache folder](../only-members-count.md#disks-that-are-all-put-back), and takes an older log for a lost disk. `LogOfAHost.OneThatIsBehindItsNoteIsALostDisk`, and `OldFoldersTest` and `SnapshotTest` in `tests/e2e/starts/test_whose_disk.py` show it. It stays open if the cache goes back too and no etcd shows it, for which no fix works in every plant, and for a copy from after the last note or from before the folder was last emptied or damaged.
- **Nearest safe behaviour.** If a coupler stayed on, and is over 3 s ahead of the disks, the resume begins stopped. See `AllDisksGoBack.CouplersThatStayedOnKeepTheMachineStopped`.
- **Test.** `test_a_write_outlives_disks_that_are_all_put_back` and `test_a_stop_outlives_the_disks_that_had_it` in `tests/open/test_seats_and_disks.py`.

# A force that no disk has is confirmed

- **Ids.** ledger 1
- **State.** Fixed. No release had it.
- **Found by** a model tester of [the fix for commands beside full disks](commands-wait-for-a-full-disk.md).
- **How it showed.** The only host's disk was full. `vplc force` held a motor off, and exited with 0. After a power cut, `"restart"` ran the machine without the force, though a forced controller is to come back stopped.
- **Cause.** That fix let a force end with no disk, like a start. But a restart stays stopped only for a force that is stored.
- **Fix.** The force acts, and its answer is `unsaved` and says that no disk has it, as a stop's does. A release needs no disk.
- **Tests.** `test_a_stop_or_force_that_no_disk_has_says_so` in tests/e2e/starts/test_full_disk.py.

# Beside full disks, a stop or start acts but fails after 10 s

- **Ids.** H28, leads 47
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** With two working disks of five, `vplc start` runs the machine, but waits 10 s and exits with 1: "the outcome is unknown". With one disk of two [it is fixed](stop-beside-a-full-disk.md). On three hosts whose disks all refused, the answer was the same, with no warning, and after a power cut `"restart"` ran that stopped machine.
- **Cause.** With `"restart"` and five hosts, every command waited for a third disk's receipt, which only a stop needs. And no command ended before some disk had it.
- **Fix.** Only a stop waits for that third disk. With no working disk, a stop, start or force ends after 250 ms, and the stop's answer is `unsaved`, tells of the outputs and says that no disk has it. A write on two disks of five stays unconfirmed, since [a resume could lose it](../one-missing-server.md#a-silent-host-and-an-old-disk).
- **Tests.** `FullDisk.WithNoOtherAStopAndAStartSayThatNoneHasThem`, `test_a_stop_or_force_that_no_disk_has_says_so` in tests/e2e/starts/test_full_disk.py, and `tests/open/cases/two_disks_of_five_start_a_machine_unconfirmed.py`.

# Beside full disks, a stop or start acts but fails after 10 s

- **Ids.** core 7, H28, leads 47
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** Of two hosts, the standby's disk is full, and has had its alarm for 4 s. `vplc stop` stops the machine at once, and the primary's disk has it. But the command waits 10 s and exits with 1: "the outcome is unknown". It does not say that the outputs are safe, nor that one disk has the stop. `vplc start` runs the machine, and gives the same failure after 10 s. With that host dead instead (the control), they exit with 3 and 0 in under a second. Two servers with a witness showed it for `vplc resume`. On three hosts whose disks all refused, the answer was the same, with no warning, and after a power cut `"restart"` ran that stopped machine.
- **Cause.** While there is any standby, `Group::saved` gives only what two disks have (`replica/roles/group.cpp:114`), even if the primary knows that the standby's disk fails. Commands are finished by that same cycle (`replica/roles/primary.cpp:588`), so they run into their deadline.
- **Fix to try.** Finish commands by `on_one` with `copies = 1` if fewer than two of the group's disks work, or after `kPatienceWithDisk`. Give a stop that no disk has the same answer on its outputs, with `unsaved`, and say that a restart would miss it.
- **Test.** `tests/open/cases/stop_beside_a_full_disk_is_not_told.py` and `tests/open/cases/two_disks_of_five_start_a_machine_unconfirmed.py`, as an expected failure.

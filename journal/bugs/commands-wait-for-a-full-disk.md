# Beside full disks, a stop or start acts but fails after 10 s

- **Ids.** H28, leads 47
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** With two working disks of five, `vplc start` runs the machine, but waits 10 s and exits with 1: "the outcome is unknown". With one disk of two [it is fixed](stop-beside-a-full-disk.md). On three hosts whose disks all refused, the answer was the same, with no warning, and after a power cut `"restart"` ran that stopped machine.
- **Cause.** While there is any standby, `Group::saved` gives only what two disks have (`replica/roles/group.cpp:114`), even if the primary knows that the standby's disk fails. Commands are finished by that same cycle (`replica/roles/primary.cpp:588`), so they run into their deadline.
- **Fix to try.** Finish commands by `on_one` with `copies = 1` if fewer than two of the group's disks work, or after `kPatienceWithDisk`. Give a stop that no disk has the same answer on its outputs, with `unsaved`, and say that a restart would miss it.
- **Test.** `tests/open/cases/two_disks_of_five_start_a_machine_unconfirmed.py`, as an expected failure.

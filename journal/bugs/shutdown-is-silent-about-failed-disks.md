# A shutdown is silent about two failed disks of three

- **Ids.** kept 2
- **State.** Fixed.
- **Found by** a model tester of the operator's tools.
- **How it showed.** The syncs of both standbys' disks failed. `vplc shutdown` exited with 0, and after a power cut the controller was `lost`. No value was lost.
- **Cause.** Only the host that ended the run told of its disk. But a start by itself needs most disks to show that no later run began.
- **Fix.** Each host's answer says whether its last flush failed. The command names each controller that has half or more of its seats on such hosts, and exits with 1. That controller still needs `vplc resume`. Hosts of 0.8.0 do not say it.
- **Test.** `test_a_shutdown_names_a_controller_if_most_of_its_disks_fail`.

# Removed controllers stay in memory and in the log

- **Ids.** stress 11
- **State.** Fixed.
- **Found by** a model tester of stress.
- **How it showed.** After 16 controllers of 4 MB had come and gone, the log had 61 MB.
- **Cause.** Their states are kept for a return, and nothing ever erases them.
- **Fix.** From level 0.9 the image [moves to a file of its own](../what-the-log-leaves-out.md), and comes back with the controller.
- **Tests.** `RemovedController.*`, and `test_a_removed_controller_leaves_the_log` in tests/open/test_seats_and_disks.py.

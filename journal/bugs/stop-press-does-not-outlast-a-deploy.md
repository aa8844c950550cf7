# A stop that waits for the program does not outlast a deploy or a restart

- **Ids.** H5
- **State.** Fixed.
- **Found by** a model tester, on real processes.
- **How it showed.** A `momentary` tag with `stop_value = true` was pressed while the program waited for a coupler, and the answer was `done`. A deploy, or a clean restart of all hosts, came before the program ran. The machine's latch was retained.
  - If the client had also written FALSE, as most panels do, the machine ran again. So it did after a restart if the tag was not retained.
  - Otherwise the tag stayed TRUE. A program that stops on its edge took a start, and then missed the next Stop press, which was confirmed too.
- **Cause.** No deploy or start carries a press. In its place the tag is left TRUE, which a release overwrites and which nothing resets once the press is gone.
- **What failed.** Release 0.8.0 only changed the answer to `unknown`, and its test then asked for less. The stop was still dropped.
- **Fix.** Presses are a list in the ledger, which disks keep and a deploy carries to the new layout. So such a stop is confirmed again, once the upgrade is committed. If a controller restarts with another program than it was stored with, it begins stopped. See [one order of commands](../one-order-of-commands.md).
- **Tests.** `test_a_stop_outlasts_a_deploy_and_a_restart_though_the_button_was_released` in `tests/e2e/calls/test_presses.py`, which is the former expected failure with a restart added, and `AStopInAHaltIsConfirmedAndOutlastsADeployAndAPowerCut` in `tests/sim/press_test.cpp`.

# The status shows the period of the local file

- **Ids.** live 2
- **State.** Fixed.
- **Found by** a model tester of changes of period.
- **How it showed.** A deploy from 100 ms to 2 s was refused. `vplc status` then showed 2 s, while the controller scanned every 100 ms.
- **Cause.** `src/cli/status.cpp` takes that column from the description. A controller's status has no period.
- **Fix.** Each seat reports the period of its edition. The status, the page and the metrics take that.
- **Test.** `test_a_stopped_controller_changes_as_a_running_one_does`.

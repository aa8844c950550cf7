# The status shows the period of the local file

- **Ids.** live 2
- **State.** Open.
- **Found by** a model tester of changes of period.
- **How it showed.** A deploy from 100 ms to 2 s was refused. `vplc status` then showed 2 s, while the controller scanned every 100 ms.
- **Cause.** `src/cli/status.cpp` takes that column from the description. A controller's status has no period.
- **Fix.** Not tried. The primary should report the period in force.
- **Test.** None. To see it, edit `period` while the plant runs, and give `vplc status`.

# A controller that is started again during its relocation takes no calls

- **Ids.** dataleads 39
- **State.** Open.
- **Found by** a model tester of changes of hosts.
- **How it showed.** A relocation was recorded, the deploy failed, and the operator started the line where it was. Commands then called it lost, and a rollback asked for a stop.
- **Cause.** Only `vplc stop` looks outside the newest revision's seats.
- **Fix.** Not tried. Every call could look there. Only a plant at level 0.7 relocates, and one rolls to 0.9.0 only from level 0.8. So this goes with the code for that level.
- **Test.** `test_a_controller_that_runs_where_it_was_takes_calls` in `tests/open/test_seats_and_disks.py`.

# A change of program with no run drops a kept Stop press

- **Ids.** keeper 1, wires 13
- **State.** Fixed.
- **Found by** a model tester of the operator's tools.
- **How it showed.** A stopped controller confirmed a Stop press. Its program was then changed while the hosts were off, or while it was lost. At `vplc start` the motor ran, and nothing told of the press.
- **Cause.** A press names a place in one program, and a warm restart's plan knows only retained variables. So the restart dropped the press and began stopped, which tells nothing if it was stopped already.
- **Fix.** Such a restart makes a plan of all variables, and moves each kept stop to its button's new place. The lane makes that plan, which takes as long as a deploy's, but only with a kept stop and another program.
- **Tests.** `test_a_stop_outlasts_a_deploy_while_the_hosts_are_off`.

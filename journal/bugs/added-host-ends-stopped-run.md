# Adding a host ended the run of every stopped controller

- **Found by** a model tester of the fix for [the number of seats](n72-seat-count-after-growing-or-shrinking.md): `deploy/added_host_wipes_stopped_controller`.
- **How it showed.** After `vplc stop`, a deploy that only added a fourth host lost unretained values and forces, and `vplc resume` then needed the new host. With one host dead, the deploy was refused.
- **Cause.** Any change of hosts gave a stopped controller the number of seats that was due, which ends its run.
- **Fix.** Unasked, that happens only if the controller would otherwise cease to outlive one death, or if its run ends in any case. The deploy says what a resize loses, before it records anything.
- **Test.** `SeatCount.AStoppedControllerKeepsItsRunUnlessItNeedsOtherSeatsOrIsToGetThem`, `test_a_stopped_controller_loses_nothing_when_a_host_is_added`.
- **Cost.** A spare seat on a new host takes `--rebalance`.

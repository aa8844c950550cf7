# A plant that had grown or shrunk kept its number of seats

- **Found by** a model tester who followed others' leads: `leads/grown_plant_loses_coordinator`, `leads/grown_plant_has_no_spare`, `leads/shrunk_plant_coordinator_answers_nothing`, `leads/shrunk_plant_stops_at_one_failure`.
- **How it showed.** One death stopped a controller, or left it short of a standby beside idle hosts.
- **Cause.** A placement never gained or lost a seat, and `vplc check` judged the file's.
- **Fix.** A stopped controller gets the number that is due. A deploy that would leave a running one unable to outlive a death is refused. `vplc check` and the status judge the seats that run. See [revisions.md](../revisions.md).
- **Test.** `SeatCount.*`, `test_deploy_guards.SeatCountTest`, and the simulator's family `resize`.
- **Cost.** Shrinking to three or four hosts needs each controller stopped once.
- **What failed.** `grown_plant_has_no_spare` still exits with 1: it never stops a controller, so it asks for a change of the number under a running one. That needs agreement among all seats on the moment, and was not tried. The deploy and `vplc check` say what to do.
- **Closed.** What remains breaks no promise. A running controller of a plant that grows keeps the seats and the protection that it had, and outlives a death as before. It only gains no spare until it is stopped once, which is the documented rule. Every deploy that would leave one worse off is refused, which is [a bug of its own](number-of-hosts-needs-a-stop.md).

# A deploy to a controller that only waits gives up half a run

- **Ids.** values 17
- **State.** Fixed.
- **Found by** a model tester of values across changes.
- **How it showed.** A receiver waited for its link in the middle of a run. After a deploy it went on by itself, with one part lost from its counts.
- **Cause.** Any halt was taken for a stop.
- **Fix.** Only an operator's stop or a fault lets a run be given up. The deploy waits, and its message names `vplc stop`.
- **Tests.** `RunSteering.OnlyAnOperatorsStopOrAFaultLetsARunBeGivenUp`.

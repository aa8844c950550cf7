# A controller that is added again gets no witness, or runs on it

- **Ids.** leads 26, leads 27
- **State.** Fixed.
- **Found by** model testers of release 0.8.0.
- **How it showed.** It stopped with a room, or had the witness as its primary.
- **Cause.** Its seats were worked out without the rule for witnesses.
- **Fix.** They go by that rule too.
- **Tests.** `Seating.AControllerThatIsAddedAgainGetsTheWitnessButNeverRunsOnIt`.

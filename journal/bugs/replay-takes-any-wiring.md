# A replay took any wiring that gave the recorded outputs

- **Found by** a model reviewer of the changed tests.
- **How it showed.** It did not. A run whose outputs went to the wrong couplers would have been replayed with no complaint, if another revision had them so.
- **Cause.** A recording did not say which wiring a run had. A program's id does not cover it, and a recording numbers its revisions anew.
- **Fix.** A run's start now has each coupler's place in `%Q`, and a replay takes only wirings that agree.
- **Test.** `Recorded.AReplayHoldsARunToTheWiringThatItBeganWith`, and `test_a_replay_follows_other_wiring` for the sound case.
- **Cost.** The event is eight bytes longer for each coupler. Runs that release 0.4.0 recorded lack them, and are replayed as before.

# One rack's loss stopped a controller with no couplers

- **Found by** a model's review of the stated limits, by reading, and then in the simulator.
- **How it showed.** In four racks, such a controller has two standbys. One rack took the second standby and the witness, and the controller stood still, though a spare in the fourth rack was up.
- **Cause.** The witness kept out of the racks of the primary and the first standby only.
- **Fix.** Among seats that are otherwise equal, it keeps out of the second standby's too. This only chooses a witness, and changes no rule of voting.
- **Test.** `WitnessRack.ACoordinatorWithTwoStandbysOutlivesEachOfFourRacks`.
- **Cost.** One comparison for each seat, in a scan of a controller with no couplers.
- **Limit.** It needs a spare seat in a rack that has no copy. The placement prefers such a rack, but `hosts` or a drain can leave none.

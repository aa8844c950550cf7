# A dead spare in another rack delays the witness that stands in for the couplers

- **Ids.** pace 2
- **State.** Open.
- **Found by** a model tester. It came with [a fix of this release](uneven-cut-of-a-rack-stops-lines.md), and 0.8.0 does not have it.
- **How it showed.** Five hosts in three racks had two standbys, and the spare outside the primary's rack was dead. All couplers went off, and the primary died 2.4 or 3 periods later. When the couplers had rebooted, the controller did not run again. In the simulator the risk lasts for four periods at 10 ms, and for eleven at 2 ms, where the promise is about two.
- **Cause.** `Samples::witness_at_hand` refuses a rack mate while another rack has a spare seat, alive or not. The mate is taken only once the couplers are dropped for their silence.
- **Tried.** Witnesses are asked only when couplers are silent, so a dead spare looks like one that a rack's cut has just hidden. One could pass over a spare that the lane has not heard for 15 periods, but a sound spare may be as quiet. That could not be judged: 60 simulated cuts of a rack stopped no line even with the refusal taken out. The refusal stays, since it guards against one fault and this takes three.
- **Test.** `KnownBugWitnessRack.ARackMateIsTakenAtOnceIfTheOtherSpareIsDead`, as an expected failure.

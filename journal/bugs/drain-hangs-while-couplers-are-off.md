# A drain hung while one line's couplers were off

- **Found by** a model tester of the operator's tools: `drain_hangs_while_couplers_are_off`.
- **How it showed.** Patching three hosts in turn, the second drain waited out its whole timeout.
- **Cause.** The best ranked seat had become the witness. The planner wanted it as the owner, and it was dismissed each time that it was paired. We and the tester first blamed the probe of a successor.
- **Fix.** A witness is no candidate for owner if the owner is leaving, or if there are only three seats.
- **Test.** `Reach.HostsAreDrainedInTurnWhileAllCouplersAreOff`.
- **Cost.** On three hosts, a controller moves home only when its couplers are back.

# A stall of 1.8 periods and one death lost a controller

- **Found by** a model tester, on release 0.4.0: `short_stall_then_kill_loses_controller`.
- **How it showed.** With one standby at 20 ms, about one controller in twenty.
- **Cause.** The owner filled a spare at once, and sealed for it. From the seal until the learner hears that it is paired, nobody can take over. At 2 ms the fill outlasts two periods, which is why the manual's claim had held.
- **Fix.** It seals for a learner only once a silent heir has had two periods, or a second, to come back.
- **Test.** `LastHost.IsRescuedAfterAnyStallOfTwoPeriodsThoughASpareIsAtHand`.
- **What failed.** A slow heir now answered before the seal, and after it was paired as a learner ahead of the spare, in 3 of 600 `grey` histories. The better seat now goes first.
- **Cost.** After a death with one standby, protection is back two periods after the takeover at the earliest. After a longer stall the window remains: [KB20](kb20-stall-then-death.md).

# A controller was `lost` while its heir was about to take over

- **Found by** a model tester of the core: `heir_passes_for_lost` and `thawed_standby_passes_for_lost`.
- **How it showed.** The only standby stalled over a scan, and the primary died before it had paired it again. For a period the status said `lost`, while the couplers were driven. Then the standby took over.
- **Cause.** A live heir reported as a plain learner. A standby that thawed after its owner was long gone reported as vacant, and a vacant seat's report does not say that it may go on.
- **Fix.** An heir that will claim says so, and the controller is `degraded`, as during any takeover. A copy that has lost touch and will claim reports as stranded.
- **Test.** `StuckClaim.AnHeirSaysThatItMayTakeOverUntilItDoes`, `StuckClaim.AStandbyThatThawsLateIsStrandedUntilItClaims` and `StatusTest.NorIsItWhileAnHeirCanTakeOver`.
- **Cost.** A standby that thaws late may log `role=unknown` for a moment.

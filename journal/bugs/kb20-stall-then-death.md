# With one standby, a stall and a death lose the controller

- **Found by** the simulator, and a model tester: `history/kb20_stall_then_death_loses_controller`. KB20, N90.
- **Cause.** A client's call made the lone owner seal, which took from the stalled standby its right to rescue. A seal for a learner does the same, a round trip before that learner is paired.
- **Fix.** For clients: a scan that a voter has applied is secure with no seal, since a rescue needs every voter and that scan. The model has the rule as `tell_applied`, and `no-answer-if-applied` and `no-applied-by-owner` show that it needs both of its conditions. For short stalls, see [N113](n113-short-stall-then-death.md).
- **Open.** A death between the seal and the pairing, or within another step of a takeover. A stall of over 500 ms, or one in which the standby's socket overflowed, on two hosts.
- **To try next.** Let the seal name the learner as heir, and give that learner a base that counts only once a voter confirms it. That is a new rule of safety, for the model first.
- **Test.** `LastHost.IsRescuedByAStalledStandbyThoughAClientHasRead`, and for the rest `KnownBugTakeover.ADeathJustAfterASealLosesNothing`.

# Lost knocks spread a loop

- **Ids.** J37
- **State.** Open.
- **Found by** our own review.
- **How it showed.** An endless loop can trip another host's controllers if two packets are lost just then.
- **Cause.** A standby knocks only twice.
- **Fix.** Not tried. Knock until it is answered.
- **Test.** `KnownBugKnocks.TwoThatAreLostDoNotCostABusyPartnerItsGrace`, as an expected failure.

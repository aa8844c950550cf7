# An added controller does not start if one of its hosts has never had a seat

- **Ids.** operator 28
- **State.** Fixed.
- **Found by** model testers of release 0.8.0.
- **How it showed.** It was lost, and its resume needed `--force`.
- **Cause.** A log that began empty counted as recovered only once it had a seat that had caught up.
- **Fix.** One with no seat has nothing to catch up with. As before, it only goes along with a formatted one.
- **Tests.** `LogTest.OneWithNoSeatHasNothingToCatchUpWith`.

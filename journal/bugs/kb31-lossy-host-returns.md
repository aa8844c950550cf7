# A lossy host becomes second standby again

- **Found by** the simulator, in 4 of 20,000 `grey` histories: KB31.
- **Cause.** Its takeovers get the sound owner shunned, and a shunned owner tries nobody out. That rule keeps two standbys under noise.
- **Open.** Only pinned, with an owner that stalls have got shunned.
- **To try next.** Let a shunned owner still try out a seat that was late while its sibling was not.
- **Test.** `KnownBugPlacement.ALossyHostDoesNotBecomeAStandbyAgain`.

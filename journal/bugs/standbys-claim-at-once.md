# Both standbys claimed at once when their primary's host came straight back

- **Found by** the simulator: `single` 82001611.
- **How it showed.** A host was killed, and was back within a period. Both standbys claimed within 20 µs, each took over in turn, and a scan was degraded.
- **Cause.** A standby waits while it hears its primary's lane. That wait ended at the same moment for both, since it left out the second one's quarter of a period.
- **Fix.** It includes it.
- **Test.** `QuickRestart.TheStandbysDoNotClaimAtOnce`.
- **Cost.** If the first standby is dead too, the second may claim up to a quarter of a period later. Its last moment is unchanged.

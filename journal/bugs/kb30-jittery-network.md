# On a jittery network one fault trips couplers

- **Found by** runs on 30 machines: KB30. See [scale-runs.md](../scale-runs.md).
- **Cause.** A takeover is a test of the field, two rounds of votes, a record and a frame, each of which can be slow.
- **Open.** Only pinned: with each datagram delayed by up to a quarter of a period, three kills in four trip.
- **To try next.** Skip the test of the field when a recent one was answered.
- **Test.** `KnownBugDeadlines.AKillOnAJitteryNetworkTripsNothing`.

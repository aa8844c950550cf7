# A host's earlier trip hides the trip of its next takeover

- **Ids.** truth 1
- **State.** Fixed.
- **Found by** a model tester, which compared the history with the field's trace under random cuts. Release 0.8.0 has it too.
- **How it showed.** A coupler went safe in a takeover, and the history and the metrics had no trip.
- **Cause.** A host marks a coupler whose trip it has counted, until it drives that again. If it gave the controller away before then, the mark stayed, however long another host drove the coupler.
- **Fix.** A copy forgets those marks when it becomes the primary. It keeps them in a planned handover of a halted controller, which would otherwise tell the old trip again.
- **Test.** `TripsAroundATakeover.AnEarlierTripOnTheSameHostHidesNone`.

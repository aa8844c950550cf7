# A coupler that was due for removal never returned

- **Found by:** A model tester who followed up leads: `leads/removed_coupler_never_returns_before_change`.
- **Showed as:** Under an unfinished deploy it lost power for a second, was switched off for good, and the old program waited.
- **Cause:** Any removed coupler that lagged 8 scans counted as left behind.
- **Fix:** `coupler::Departure` wants evidence: the halt that the change sends it, or scans that pass it over while it answers.
  One that is absent stays while the program waits for inputs, and otherwise for 10 s.
- **Tests:** `Departure.LeavesOneThatDroppedOutTimeToReturn`.
- **Open:** The field is still not told of the change. A coupler that the old program runs without for 10 s, or whose field
  restarts, is off until the deploy is finished or rolled back. `KnownBugDeparture.WaitsHoweverLongTheOldProgramRunsWithoutIt`
  shows the first. Next, have the hosts say which couplers they drive. A longer frame would be dropped by other makers'
  couplers, so it may go only to a segment that sends identities.
- **Notes:** Keeping an absent one for ever would have the field write `safe` to whatever gets that address later.

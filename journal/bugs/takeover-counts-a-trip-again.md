# A takeover counts a trip again

- **State.** Open.
- **Found by** a model, while it followed a lead that a trip is lost if the primary dies just after it.
- **How it showed.** All hosts were cut from a coupler, and the primary was killed 0.25 s after the outputs had gone safe. When the cut had ended, the history had two trips for that one.
- **Cause, read.** The primary counts the trip when the coupler lapses. That it has done so is only in its own memory, so the successor counts the coupler's report of the same trip.
- **Fix to try** is to have the history join the two. A successor that simply counted none for couplers that had lapsed would lose the trip if the primary died before its event had left.
- **The lead itself** did not show. With kills 9, 38, 174 and 252 ms after the outputs went safe, the history had the trip. It lacked it once, when the primary had been cut from all hosts since before the trip, and was not started again. A dying host may also take [its last 0.15 s](../../docs/history.md#where-it-is-kept) with it.
- **Test.** `KnownBugTripCount.OneThatTheDeadPrimaryHasCountedIsNotCountedAgain`, as an expected failure.

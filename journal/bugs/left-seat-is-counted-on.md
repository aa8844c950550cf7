# A host that left its seat never takes it back by itself

Open.

- **Found by** a model tester of the fix for [a removed program](removed-program-keeps-host-down.md): `left_seat_is_counted_on`.
- **How it shows.** Before the first deploy, a controller and its program are gone from the files, and one of its hosts restarts while the others are paused. That host leaves the seat empty, also once they answer again. Only its log says so. A drain of another of those hosts is accepted and hangs, and after the loss of one the controller refuses writes.
- **Cause.** `Installer::leave_seats` runs only at the start and for a new revision. A drain's forecast goes by the description.
- **Meanwhile.** `vplc deploy`, with the controller and its program back in the files, gives the seat back.
- **Test.** `test_left_seat`, as an expected failure.
- **Tried.** Nothing yet. Next, ask the other hosts for the program again while a seat is untaken, raise an alarm for it, and leave it out of a drain's forecast.

# A host that left its seat never took it back by itself

- **Found by** a model tester of the fix for [a removed program](removed-program-keeps-host-down.md): `left_seat_is_counted_on`.
- **How it showed.** Before the first deploy, a controller and its program were gone from the files, and one of its hosts restarted while the others were paused. That host left the seat empty, also once they answered again. Only its log said so. A drain of another of those hosts was accepted and hung, and after the loss of one the controller refused writes.
- **Cause.** `Installer::leave_seats` ran only at the start and for a new revision. A drain's forecast went by the description.
- **Fix.** The host has an alarm, asks the others for the program every second, and takes the seat once one gives it. A drain counts on no host that lacks the seat or the running program.
- **Tests.** `test_left_seat`, and `SeatCount.ADrainDoesNotCountOnAHostThatLacksTheProgram`.
- **Cost.** While it lasts, that host asks every host for its programs each second.

# One unanswered coil held the later ones on

- **Found by:** A model tester of the devices, and one of the clients: `devices/unanswered_coil_holds_later_coils_on`,
  `vendor_exception_holds_outputs_on`.
- **Showed as:** With function 5, coils after a dead one stayed on after `vplc stop`, and the retries fed the device's watchdog. A
  maker's own exception code had the same end.
- **Cause:** An attempt at `safe` left a block at its first silence, and counted neither the earlier answers nor unknown codes as
  answers, so it never paused.
- **Fix:** `make_safe` makes every request, and counts every answer.
- **Tests:** `Gateway.IsAskedForEveryCoilPastOneThatItDoesNotAnswer` and `Gateway.HasAnsweredIfItRefusesWithACodeOfItsOwn`.
- **Cost:** An attempt at a dead device takes a timeout for each coil. A field that is stopping gives it up after 10 s.

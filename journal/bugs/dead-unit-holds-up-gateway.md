# A dead unit with many write requests tripped its neighbour

- **Found by:** A model tester of the devices' fixes: `dead_unit_with_many_coils_trips_neighbour`. No release had it.
- **Showed as:** Behind a serial gateway, a unit with 16 single coils lost power, and a healthy one dropped out 4 times in 8 s.
- **Cause:** The fix of N54 made every request for `safe`, back to back. Each held the line for the gateway's timeout.
- **Fix:** An attempt begins with one request, and goes on only if that is answered. After silence the next attempt begins with the next
  request, so a block that hangs still keeps no other on. A field that is stopping tries them all.
- **Tests:** `Gateway.ADeadUnitGetsOneRequestOfAnAttemptAndOneThatAnswersGetsAll`, `test_nor_does_a_first_block_that_hangs`.
- **Cost:** `safe` comes 200 ms later for each of the first requests that hangs, and one request of an attempt is sent twice.

A model tester of this fix found two bugs in it. No release had them.

- **`safe_is_written_before_setup`:** A device that came back got whichever request had its turn, before `setup`. Now `setup` leads every attempt,
  so a dead unit that has one gets two requests of an attempt. Keeping the turn after a failed connect would not have helped behind a gateway.
  Test: `Gateway.GetsItsSetupFirstWhicheverRequestIsTheProbe`.
- **`dead_unit_floods_the_log`:** Each failure named another request, so each was logged. Now only the first of a silence is, even if its cause changes.
  Test: `test_a_dead_unit_is_not_logged_at_every_attempt`.

# A dead unit with many write requests tripped its neighbour

- **Found by:** A model tester of the devices' fixes: `dead_unit_with_many_coils_trips_neighbour`. No release had it.
- **Showed as:** Behind a serial gateway, a unit with 16 single coils lost power, and a healthy one dropped out 4 times in 8 s.
- **Cause:** The fix of N54 made every request for `safe`, back to back. Each held the line for the gateway's timeout.
- **Fix:** An attempt begins with one request, and goes on only if that is answered. After silence the next attempt begins with the next
  request, so a block that hangs still keeps no other on. A field that is stopping tries them all.
- **Tests:** `Gateway.ADeadUnitGetsOneRequestOfAnAttemptAndOneThatAnswersGetsAll`, `test_nor_does_a_first_block_that_hangs`.
- **Cost:** `safe` comes 200 ms later for each of the first requests that hangs, and one request of an attempt is sent twice.

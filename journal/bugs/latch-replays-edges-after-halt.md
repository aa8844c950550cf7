# A `latch` input replayed old levels after a halt

- **Found by:** A model tester of the clients: `latch_replays_old_levels_after_stop`.
- **Showed as:** A door was opened and shut during a stop. After the start the motor was switched on ten times, with the door
  open.
- **Cause:** Edges were queued for any length of time, and only running scans took them off.
- **Fix:** Nothing is queued during a halt, or once no frame has come for the watchdog's time and a second.
- **Tests:** `OneCoupler.ReplaysNoLatchedEdgeOfAHaltOrALongSilence`.
- **Cost:** Pulses are not counted while the program does not run. The promise of every edge and that of fresh inputs cannot both
  hold then, and a stale level can move a machine.

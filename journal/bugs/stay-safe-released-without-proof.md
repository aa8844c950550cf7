# A `stay_safe` machine started when its device came back

- **Found by:** Model testers of the late fixes and of clients: `stay_safe_forgets_power_loss_after_deploy`, `stay_safe_starts_after_readd_while_off`
  and `reset_of_absent_device_starts_it_later`. They are rests of N52.
- **Showed as:** The device was off across a deploy, or while the operator reset all couplers. It started by itself when it was switched on, any time later.
- **Cause:** A reset or a deploy's permit unlocked a coupler that was off, and only a loss of power after an applied frame locked it again.
  Each earlier fix had added one more event that locks.
- **Fix:** Only one step unlocks, `Segment::reset`, and only while the coupler is on and its program is not waiting. Every loss of power and every failed
  request locks. A permit unlocks nothing: it is a reset that a frame of a stopped program gives, and any other frame or a failure ends it.
  A deploy's permits and a restart's are now the same.
- **Tests:** `StaySafe.MovesOnlyAfterAResetOrAStopThatItWasThereFor` compares 30,000 random steps (frames, silence, power, resets, deploys, restarts and kills)
  with the manual's rule. Also `test_a_reset_does_not_wait_for_a_device_that_is_away` and
  `test_a_running_program_does_not_restart_a_stay_safe_machine_under_a_new_coupler`.
- **Cost:** A reset after a deploy renames, replaces or adds back such a coupler under a running program. A reset that comes too early must be repeated.
- **Notes:** A start's wait of under 2 s still does not lock. The manual of 0.4.0 said that a wait for inputs does, but its program never locked a halted coupler,
  and nothing that is locked is released by this. Locking at once would need a reset after most starts of linked controllers, since a frame does not say
  what is awaited. A new value of `halted` could say it, but a field of 0.4.0 would not take that for a trip.

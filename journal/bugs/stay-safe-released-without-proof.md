# A `stay_safe` machine started when its device came back

- **Found by:** Model testers of the late fixes and of clients: `stay_safe_forgets_power_loss_after_deploy`, `stay_safe_starts_after_readd_while_off`,
  `reset_of_absent_device_starts_it_later`, `rebuild_forgets_stay_safe_outage`, `readded_stay_safe_device_starts_when_plugged_in`
  and `stay_safe_starts_when_its_network_returns`. They are rests of N52.
- **Showed as:** The device was off across a deploy, or while the operator reset all couplers. It started by itself when it was switched on, any time later.
  So did a halted machine whose program was started while the field was cut off, when the link returned.
- **Cause:** A reset or a deploy's permit unlocked a coupler that was off, and only a loss of power after an applied frame locked it again.
  A halted coupler has no watchdog, so silence locked nothing. Each earlier fix had added one more event that locks.
- **Fix:** Only one step unlocks, `Segment::reset`, and only while the coupler is on, frames come, and its program is not waiting. Every loss of power and every failed
  request locks. A permit unlocks nothing: it is a reset that a frame of a stopped program gives, and any other frame or a failure ends it.
  A deploy's permits and a restart's are now the same. After 2 s past the watchdog with no frame, a halted coupler is left with a permit too.
- **Tests:** `StaySafe.MovesOnlyAfterAResetOrAStopThatItWasThereFor` compares 60,000 random steps (frames, silence, power, resets, deploys, restarts and kills)
  with the manual's rule. Also `OneCoupler.StaysSafeIfTheProgramWasStartedWhileNoFramesCame`, `test_a_reset_does_not_wait_for_a_device_that_is_away` and
  `test_a_running_program_does_not_restart_a_stay_safe_machine_under_a_new_coupler`.
- **Cost:** A reset after a deploy renames, replaces or adds back such a coupler under a running program. Also when the hosts return with the program running, after a shutdown with no `vplc stop`.
  A reset that comes too early must be repeated. Each frame costs a segment a comparison and a store more.
- **Notes:** The simulator's operator reset couplers while they were off, so it now repeats a reset until it counts.
  A start's wait of under 2 s still does not lock. The manual of 0.4.0 said that a wait for inputs does, but its program never locked a halted coupler,
  and nothing that is locked is released by this. Locking at once would need a reset after most starts of linked controllers, since a frame does not say
  what is awaited. A new value of `halted` could say it, but a field of 0.4.0 would not take that for a trip.

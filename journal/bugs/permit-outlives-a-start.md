# A `stay_safe` machine started when its field came back

- **Found by:** A model tester of the devices' fixes: `stay_safe_starts_when_field_returns`, also with `--device`. It is a rest of N52.
- **Showed as:** After `vplc stop`, a clean stop of the field and `vplc start`, the motor started with no reset when the field, or its device, returned.
- **Cause:** A permit from before the field's start unlocked the coupler, whatever had happened since. A wait was timed only from frames that it took.
- **Fix:** Such a permit holds only if the coupler is on while a frame says that the program is stopped. Otherwise its first frame locks it.
- **Tests:** `OneCoupler.KeepsItsPermitOnlyIfItIsOnWhileTheProgramIsStopped`, `test_a_start_while_its_field_is_away_locks_it`.
- **Cost:** A reset if `vplc start` comes before the coupler is back, or if the whole plant restarts with its programs running.
- **Notes:** A grace of 2 s cannot be given, since no frame says how long the program has waited. So
  `test_only_a_reset_releases_it_unless_it_was_halted_before_its_field_ended`, which started the program and the field at once, now waits for the couplers.
- **A rest:** A model tester of this fix (`deploy_releases_stay_safe_motor`) deployed a change of the coupler while its device was still away.
  Leaving service turned the inherited permit into a full one, and the motor started with no reset. Now a coupler that leaves on probation
  comes back on probation, and since [a later fix](stay-safe-released-without-proof.md) any other does too. Test: `test_a_deploy_does_not_release_a_machine_that_has_not_been_back`.

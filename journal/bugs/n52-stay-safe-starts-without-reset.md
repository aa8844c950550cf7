# A locked `stay_safe` machine started with no reset

- **Found by:** A model tester of the devices, and others of deploys, leads and the core:
  `devices/renamed_stay_safe_coupler_loses_lock`, `deploy/rollback_unlocks_tripped_coupler`,
  `devices/rollback_unlocks_tripped_coupler`, `leads/stay_safe_starts_by_itself_after_wait`,
  `lock_lost_after_field_disk_was_full`.
- **Showed as:** It started after a rename and a restart, after a removal and a rollback, after a start on a full disk, and when
  inputs returned to a controller that had been started without them.
- **Cause:** A lock was a file by name, and no file meant unlocked. Every returning coupler was reset. A wait or a reboot locked
  only a coupler that was being driven.
- **Fix:** A coupler begins locked unless its machine, known by its device, has a permit from leaving service halted and unlocked.
  Permits are on disk only while the field is down. An undriven coupler locks after 2 s of waiting for inputs, and at a reboot.
- **Tests:** `test_a_lock_follows_its_machine`, `StoredPermits.ServeOneStartOnly`,
  `OneCoupler.StaysSafeAfterALongWaitForInputsThatBeganWhileItWasHalted` and `OneCoupler.StaysSafeThroughARebootWhileItWasHalted`.
- **Cost:** One reset at commissioning, after the upgrade, and for a coupler that a deploy adds. A field cannot know that a spare
  ran in its place, so the manual says to delete its permits then.
- **Notes:** Locking at every halt for inputs would lock at every start. A file for each permit goes stale when its machine is
  driven under another description. These scripts expect a `stay_safe` coupler to run at its first start, so they now stop at
  their set-up. With one `vplc coupler ... reset` after the start they pass, except the last, which passes as it is.

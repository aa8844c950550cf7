# A field with an empty folder unlocked `stay_safe` couplers

- **Found by:** The manual, as a known limit (KB6).
- **Showed as:** A tripped machine started when its field was moved or lost its disk.
- **Cause:** No record meant unlocked.
- **Fix:** No record now means locked: see `n52-stay-safe-starts-without-reset.md`.
- **Tests:** `test_a_lock_follows_its_machine`, which ends by deleting the folder.
- **Cost:** One reset at commissioning.
- **Notes:** A controller's very first run could have spared that reset, but a plant that has lost all its disks looks the same.

# `vplc coupler` just after a deploy said that the field was not running

- **Found by:** A model developer, once in 14 runs of `deploy/rollback_unlocks_tripped_coupler`.
- **Showed as:** The command failed, and had no effect.
- **Cause:** A field closed its panel's socket with each revision, and opened it again. That dropped a caller who was waiting. This was read from the code: the failure did not repeat.
- **Fix:** The socket stays unless its name changes.
- **Test:** `test_a_deploy_does_not_drop_callers_of_the_field`.

# A reset started another machine than the one named

- **Found by:** A model tester of the devices: `devices/reset_releases_wrong_coupler_after_edit`.
- **Showed as:** After a coupler was added above two presses in the file, a reset of one started the other.
- **Cause:** The command sent the coupler's number in its own file.
- **Fix:** It sends the name, and the field looks that up.
- **Tests:** `test_a_reset_reaches_only_the_coupler_named_and_only_in_time`.
- **Cost:** `vplc coupler` and a field of 0.4.0 do not understand each other.
- **Notes:** The script expects a `stay_safe` coupler to run at its first start, so it now stops at its set-up. With one `vplc
  coupler ... reset` after the start it passes.

# Replacing a coupler stopped the line

- **Found by:** A model tester of the field's fixes: `replacing_a_coupler_stops_slow_line` and `mended_coupler_never_gets_its_device`. No release had it.
- **Showed as:** At a period of 1 s the program waited for inputs some seconds after the deploy. If the old coupler was silent, it waited for ever.
- **Cause:** A coupler that [reads ahead](replaced-coupler-deadlocks-deploy.md) fell silent after 5 s, but the old one leaves after eight scans,
  and a silent one not at all while the program waits.
- **Fix:** It never falls silent for a coupler of its own controller, which the same change has removed. For another controller's, ten of that one's periods are added.
- **Test:** `test_a_slow_controller_replaces_a_coupler_without_stopping`.
- **Cost:** A program can seem to drive a device for ten periods longer.
- **Notes:** The periods are added only if the field took up both controllers at one time.

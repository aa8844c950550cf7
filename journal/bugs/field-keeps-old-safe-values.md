# A field that missed a deploy kept its old `safe` and `stay_safe`

- **Found by:** A model tester of clients: `field_keeps_old_safe_values_after_deploy`.
- **Showed as:** No alarm. A valve restarted with no reset, and `vplc stop` called it safe while it was at the old value.
- **Cause:** A coupler's identity had only what decides where bytes go, and nothing that the field alone acts on.
- **Fix:** It also has `safe`, `stay_safe`, `latch`, `setup`, the watchdog register and its value, and a `watchdog` other than the default.
  Such a coupler is then not driven, its primary's host has an alarm, and a stop says that its outputs are unconfirmed.
- **Test:** `test_safe_values_that_it_has_missed_raise_an_alarm`, `Identities.DifferWithWhatOnlyTheFieldActsOn`.
- **Cost:** Before the first deploy, an edit of these needs the hosts restarted as well as the field. No release has sent identities, so no format changes.
- **The script still exits with 1.** It also wants the valve at the new `safe`, which its field has no way to learn. It now prints the alarm, no restart, and a stop that warns.

## Open: a default watchdog that follows a missed period

A field that has missed only a shorter `period` keeps the default watchdog of the old one, with no alarm. Its outputs go safe after two of the old periods.

- **Tried:** Every watchdog in the identity. That failed `test_a_revision_that_comes_late_waits_until_the_controller_is_stopped`: the field takes a late revision up first,
  and a running line that differed only in its period was halted.
- **Next:** Send the period in the answer, and raise an alarm without halting.
- **Test:** `KnownBugIdentities.DifferWithAWatchdogThatFollowsALongerPeriod`.

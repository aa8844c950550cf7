# A `stay_safe` coupler that was replaced during a stop could need a reset

- **Found by:** A model tester of the field's fixes: `replaced_stay_safe_coupler_is_locked_despite_stop`. No release had it.
- **Showed as:** Stop, deploy, and start once the new coupler is not silent, as the manual says. If the deploy waited for its inputs, it was locked.
- **Cause:** A coupler that [reads ahead](replaced-coupler-deadlocks-deploy.md) was not silent, but gets its permit only with its device, eight scans after the change.
  A start before that loses the permit.
- **Fix:** Its status byte has `kStatusOnlyReads` until then. The change goes ahead, but the status lists it as silent, and the deploy waits for that to end.
- **Test:** `test_a_stay_safe_coupler_that_is_replaced_during_a_stop_needs_no_reset`.
- **Cost:** Such a deploy returns eight scans later.
- **Not chosen:** An early permit would start the machine whenever the device is handed over, and it may trip under the old coupler until then.

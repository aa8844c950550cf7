# A `stay_safe` coupler that is replaced during a stop can need a reset

- **Open.** The machine stays safe, and the status lists it as locked.
- **Found by:** A model tester of the field's fixes: `replaced_stay_safe_coupler_is_locked_despite_stop`. No release had it.
- **Shows as:** Stop, deploy, and start once the new coupler is not silent, as the manual says. If the deploy waits for its inputs, it is locked.
- **Cause:** A coupler that [reads ahead](replaced-coupler-deadlocks-deploy.md) is not silent, but gets its permit only with its device, eight scans after the change.
  A start before that loses the permit.
- **Test:** `test_a_stay_safe_coupler_that_is_replaced_during_a_stop_needs_no_reset`, an expected failure.
- **Considered, not built:** An early permit would start the machine whenever the device is handed over, and it may trip under the old coupler until then.
  Without reading ahead the deploy never ends, which is worse.
- **To try next:** Let the answer say that a coupler only reads, and have the deploy wait until none does.

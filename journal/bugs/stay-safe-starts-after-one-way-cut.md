# A `stay_safe` machine started by itself after a one-way cut

- **Found by:** A model tester of the field's fixes: `stay_safe_starts_after_one_way_cut`, also with `--reset`.
- **Showed as:** Only the field's answers were lost. After a start or a reset in that time, the machine moved whenever the link returned.
- **Cause:** [Any frame](stay-safe-released-without-proof.md) kept a whole segment in touch with its program, also those that its couplers dropped as stale.
- **Fix:** Each coupler has its own time of last touch: a frame that it applied, or one that says that the program is stopped. While it is off, a fresh frame counts too.
- **Test:** `OneCoupler.StaysSafeIfItWasStartedOrResetWhileItCouldApplyNoFrame`.
- **Cost:** Each frame costs a few comparisons and a store for each coupler. A reset counts only once the running program drives the coupler.

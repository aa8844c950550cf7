# A controller that was said to stay safe ran

- **Found by** a model tester of deploys: `deploy/said_to_stay_safe_but_runs`, `deploy/waiting_controller_passes_for_stopped`.
- **How it showed.** It ran at once, or after `vplc resume` alone.
- **Cause.** A wait for inputs passed for a stop, and a stored state need not be marked as stopped.
- **Fix.** Only an operator's stop or a fault counts. The revision makes the next run of a rebuilt or returning controller begin stopped. See [revisions.md](../revisions.md).
- **Test.** `test_a_controller_that_only_waits_for_a_coupler_is_not_rebuilt`, `test_a_controller_that_comes_back_is_stopped_however_it_left`.
- **Cost.** A primary of release 0.4.0 names no reason, so its controller cannot be rebuilt or removed until it is upgraded.

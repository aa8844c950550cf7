# A plant that was rebuilt from a backup had a controller stopped

- **Found by:** A model tester of the operator's tools: `rebuilt_plant_begins_stopped`.
- **Showed as:** A controller whose period the last deploy had changed was "stopped by an operator" after a rebuild, though it ran when it was saved.
- **Cause:** The revision says that its next run begins stopped. Only its stored state showed that it had been started since, and a rebuild has none.
- **Fix:** `vplc backup --all` names such controllers in `revisions/NUMBER.started`, and hosts go by that.
- **Test:** `test_only_a_controller_that_still_waited_for_its_start_begins_stopped`.
- **Cost:** One more request for status in a backup, after such a deploy.
- **Notes:** Ignoring the revision's word whenever no state is stored would start a controller that comes back on new hosts, which the deploy says stays safe.

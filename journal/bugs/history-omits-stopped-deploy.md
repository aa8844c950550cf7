# A deploy to a stopped plant left no event

- **Found by:** A model tester of the operator's tools: `history_omits_stopped_deploy`.
- **Showed as:** The program had changed, and `vplc events` had no `revision`.
- **Cause:** A host recorded only revisions that came after its start.
- **Fix:** It also records the one that it fetched as it started. The event's id is the same on every host, so it is told once.
- **Test:** `test_the_history_has_a_deploy_to_a_stopped_plant`.
- **Cost:** None.

# A subscription hung, and gathered busy threads

Found by a model tester of SCADA: `scada/deploy_that_renames_tags_hangs_stream`, `scada/many_variables_subscription_runs_away`.

- **Showed:** every tag was `stale` for good, and the primary gained a busy thread each 3 s.
- **Cause:** names were looked up in one go, each by a walk through all variables, with a suggestion for each missing one. With no heartbeat the subscriber began again.
- **Fix:** names have an index, only three of a controller get a suggestion, and the sampler looks them up 30 ms at a time, so it speaks and can end.
- **Test:** `test_names_that_are_missing_hold_up_no_others`.
- **Cost:** fewer suggestions.

# A revision tore down a running controller

- **Found by** model testers of deploys: `deploy/late_etcd_tears_down_running_controller`, `leads/start_during_deploy_is_torn_down`.
- **How it showed.** The controller was lost, and its counts went back.
- **Cause.** Only the command checked that it was stopped, once, before it compiled.
- **Fix.** The lane keeps a seat that is in service, and the host stays at its revision with an alarm. The command looks again before it records. See [revisions.md](../revisions.md).
- **Test.** `test_a_revision_that_comes_late_waits_until_the_controller_is_stopped`, `test_a_start_while_the_deploy_compiles_is_noticed`.
- **What failed.** At first a host that had no copy took the revision, and was then recruited by an owner that remembered it from before: 9 of 40 runs. So a seat now takes no copy from an owner with another fingerprint.
- **Cost.** Such a host takes no other change meanwhile. The field does not wait, so couplers that the revision changes or removes still go safe.

# Each deploy ran every slow task again

- **Found by** a model tester of deploys: `deploy/deploy_reruns_slow_tasks`.
- **How it showed.** An hourly task dosed at each deploy.
- **Cause.** Tasks go by the count of scans in the image's header, which a change did not carry.
- **Fix.** It is carried.
- **Test.** `Identity.ASlowTaskKeepsItsTurnAcrossADeploy`.
- **Cost.** The checker follows the same plan, so a recording by 0.4.0 of a deploy to a program with slow tasks differs from its reference after that deploy.

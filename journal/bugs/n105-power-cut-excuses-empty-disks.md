# A drill of a power cut passed disks that lost everything

- **Found by** a model tester of the operator's tools: `operator/power_cut_drill_passes_disks_that_lose_everything`.
- **It showed** as "nothing retained is lost", after a restart from the initial values.
- **Cause.** `power` and `both` allowed any start image, and then forgave every confirmed write.
- **Fix.** The reference keeps a digest of the retained values of each scan of the last 5 s. A restart must match one, and no write may have been confirmed after the newest that matches. The promise is one second. The other four keep a slow disk from being called an empty one.
- **Test.** The suite `PowerCut`.
- **Cost.** The checker hashes the retained values once a scan. Hosts do nothing more. A state that another program saved is not compared.

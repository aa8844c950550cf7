# A rebuilt plant began stopped if a deploy came before its first start

- **Found by** a model tester of the operator's tools: `rebuilt_plant_is_stopped_after_deploy`.
- **How it showed.** The last deploy had changed a period, and the controller had been started since. The plant was rebuilt from its backup, and given new ports with `deploy --stopped`. The controller began stopped.
- **Cause.** The deploy carried `stopped_by` into the next revision, for which the backup's `NUMBER.started` does not count. The [same mistake](rebuilt-plant-is-lost-after-deploy.md) had been mended only for `have_run`.
- **Fix.** `heed_backup` takes both marks from all that a deploy records.
- **Test.** `test_so_it_is_if_the_plant_is_given_other_addresses_first` in `test_rebuild`.
- **Cost.** None.

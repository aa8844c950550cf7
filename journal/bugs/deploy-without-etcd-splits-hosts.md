# A deploy with no etcd reached only one machine

- **Found by** a model tester of the operator's tools: `deploy_without_etcd_splits_the_hosts`.
- **How it showed.** It failed, but left that machine's host on a revision for good.
- **Cause.** It recorded before it knew that hosts share the folder.
- **Fix.** It leaves a probe there first, which each host must report. With `--stopped` nobody can be asked, so it says which hosts it reaches.
- **Test.** `test_a_deploy_that_would_reach_only_some_hosts_records_nothing`.
- **Cost.** One more call on each host, in a first deploy.

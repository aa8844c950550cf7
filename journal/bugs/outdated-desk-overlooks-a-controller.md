# A machine with an old description said that the whole plant was well

- **Found by** a model tester of the operator's tools: `stale_desk_overlooks_a_lost_controller`.
- **How it showed.** After a power cut etcd was still down, and the desk's copy of the revision was from before a controller was added.
  `vplc resume --lost` said "2 of 2" and exited with 0, `vplc status` showed all protected, and the third controller stayed lost.
- **Cause.** Only `backup --all` and `rekey` compared their revision with the one that the hosts report.
- **The same mistake elsewhere.** `vplc token` counted a majority of the old hosts, which need not be one of the plant. And before the first deploy, a controller that was taken out of the file was overlooked too.
  `drain` is not affected, since the host itself decides and says when it is empty.
- **Fix.** These commands begin with `survey_plant`. Before the first deploy it takes the hosts' description if the file lacks a host or a controller of that.
  If the hosts run a later revision that cannot be had, with more controllers or other hosts, the command does what it can, says so, and exits with 1.
- **Test.** `test_outdated_desk`.
- **Cost.** `token` and `resume --lost` take one more look at the hosts, 0.6 s if one is silent. All three make one more call before the first deploy, or when their revision is old.
- **Not built.** Fetching the revision from a host would let that desk finish the job, but needs a new call in the API. Failing on every later revision would fail for a mere change of a program.

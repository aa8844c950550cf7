# Two stopped deploys leave a controller's last disk unmarked

**Open.** 0.4.0 has it too.

- **Found by** a model tester of the fixes to revisions: `two_stopped_deploys_leave_last_disk_unmarked`.
- **How it shows.** Two hosts of three are replaced in two deploys with `--stopped --accept-loss` and no start between them. The third's disk is lost, and the field restarts. The controller begins from initial values, unasked. After one deploy that replaces both, it is `lost`.
- **Cause.** `left_on_one_disk` compares only two descriptions, so the second deploy counts the first new host, which never ran, as a disk that stays. It sets no [`have_run`](removed-host-leaves-one-disk.md).
- **Tried.** Nothing yet. Next: have the revision name the hosts that were seated since the controller was last seen to run, and do not count those.
- **Test.** `TwoDeploysTest` in `test_replaced_hosts`, an expected failure.

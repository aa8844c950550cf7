# A field takes a revision that the hosts refuse

- **Ids.** dataleads 9
- **State.** Tried, and undone.
- **Found by** a model tester of deploys.
- **How it showed.** A deploy that rebuilds a controller failed once it was recorded, and the line was started again. The field rebuilt its couplers, and the line stopped.
- **Cause.** A field follows the archive, and not its hosts.
- **Fix.** None. The field put off a revision that would end couplers which a primary of an older revision drives, and the line ran on. But a model tester removed a controller together with its cut-off host. The motor then ran on with no alarm, and the field took no later deploy, which is worse. To try: wait only for a primary whose host stays in the plant, and raise an alarm.
- **Test.** tests/open/test_revisions.py has the expected failure `test_hosts_and_field_go_by_the_same_revision_after_a_late_etcd`.

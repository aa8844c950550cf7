# The old program runs after a deploy with `--stopped`, if etcd is down at the start

- **Ids.** U30
- **State.** Open.
- **Found by** a model tester of deploys.
- **How it showed.** The deploy exited with 0, and all hosts then started their own revision.
- **Cause.** Nothing but etcd had the news.
- **Fix.** If the deploy ran on a host's machine, that host now finds the revision in its cache. It waits, and so do the peers that it tells. After a deploy from another machine, the hosts' disks are as without it. They could only wait for etcd at every start, and then an outage of etcd would keep every line off.
- **Test.** tests/open/test_revisions.py has the expected failure `test_hosts_and_field_go_by_the_same_revision_after_a_late_etcd`. tests/e2e/deploy/test_lost_lines.py has the part that is mended.

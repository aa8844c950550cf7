# With its last disk lost and no etcd, a controller begins afresh unasked

**Open.** 0.4.0 has it too.

- **Found by** a model tester of the fixes to revisions: `last_disk_without_etcd`.
- **How it shows.** One host of two is replaced, the other's disk is lost before the new one was ever up, the field restarts, and the plant boots before etcd. The controller begins from initial values, and that run goes on once etcd is back.
- **Cause.** Neither host has a revision, so both run from their files, as a new plant does. The mark [`have_run`](removed-host-leaves-one-disk.md) is in the revision.
- **Tried.** Nothing yet. Next: a host with an empty disk starts nothing until etcd has answered once. A new plant could then not start before its etcd.
- **Test.** `TwoHostsTest` in `test_replaced_hosts`, an expected failure.

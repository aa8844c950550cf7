# A host that missed a rollback put the withdrawn program back

- **Found by** a model tester of deploys: `deploy/stale_host_undoes_rollback`.
- **How it showed.** It started while etcd was down, became primary, and changed all copies. A confirmed write was lost.
- **Cause.** It took any other program for an older one, and had the running one as its newest revision's predecessor.
- **Fix.** The ledger and hosts' reports name the revision. A host that sees a higher one starts and changes nothing. See [revisions.md](../revisions.md).
- **Test.** `test_a_host_that_missed_a_rollback_neither_changes_nor_starts_the_program`.
- **Cost.** A comparison in each scan. While its archive fails, a host asks up to eight others for a report each second.

# A damaged copy of a revision kept a host from starting

- **Found by** model testers of deploys and disks: `deploy/damaged_revision_copy_stops_host`, `disks/damaged_revision_copy_stops_host`.
- **How it showed.** It exited with 1 at every start.
- **Cause.** It compared only numbers with the archive.
- **Fix.** It fetches the revision again, and waits while it cannot.
- **Test.** `test_a_damaged_copy_of_a_revision_is_fetched_again`.
- **Cost.** None.

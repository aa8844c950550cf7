# A deploy on a slow disk kept `vplc stop` from stopping the machine

- **Found by** a model tester of the core: `slow_disk_and_deploy_block_stop`, also with `--hang`.
- **How it showed.** The primary's syncs took 3 s, and a deploy added another controller. That host's whole API blocked, and a stop left the outputs driven for 4 s. If the disk then hung, the stop was never made.
- **Cause.** `Host::reshape` waited for the store's last flush while it held the lock that every call and report needs.
- **Fix.** It waits with the lock released. The seats that it drops are unlisted first, and the ending flusher still gives the alarms. A change of keys in that time hands the lanes no flusher.
- **Test.** `test_hung_disk.HungDiskTest.test_a_host_that_takes_up_a_revision_still_stops_a_line`.
- **Cost.** None. The host takes up the revision once its disk answers.
- **Siblings.** [The list of tokens](hung-disk-blocks-named-tokens.md) had the same fault. The audit log, the history, the drain book, the forgotten ids and the revisions' copies were read for it: none writes under a lock that a stop needs.
- **A lead, not shown.** Once a second, a request reads the token files under `Server::mutex_`. Such reads come from memory on a local disk, but could hang with the keys folder on a dead file server.

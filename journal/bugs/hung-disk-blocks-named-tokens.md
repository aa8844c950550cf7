# A hung disk and two token changes blocked every named token, also for a stop

- **Found by** a model tester of the core: `hung_disk_blocks_stop_by_named_token`.
- **How it showed.** The primary's disk hung, and two tokens were issued. A stop with an older token got "has no primary that answers", and the machine ran on.
- **Cause.** `TokenKeeper::take` held one lock from the merge to the end of the sync. The comparison that renews a host's lease waited for it, and every look-up waited for that comparison.
- **Fix.** `take` merges in memory, and an `os::Chore` saves the list. Only a call that brings a change waits for the save and for the audit log's sync, and it answers that the list is saved only if it is.
  The keeper's own thread no longer waits for the disk either. A deploy joins that thread, under a lock that every request needs.
- **Test.** `test_hung_disk.HungDiskTest.test_a_named_token_stops_a_line_while_new_tokens_cannot_be_saved`.
- **Cost.** One more thread in a host that has named tokens. A save that hangs for 10 s now raises the alarm that a failed one does.

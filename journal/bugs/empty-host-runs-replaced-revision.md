# A plant rebuilt with earlier keys ran the replaced program

- **Found by** a model tester of the fixes to revisions: `rebuild_with_earlier_keys_runs_old_program`.
- **How it showed.** Empty hosts refused the newest revision's signature, and drove outputs with the revision before it.
- **Cause.** A host copied the one before first, and starts from its newest copy when it cannot get a newer.
- **Fix.** A host without copies checks the newest before it keeps any. So it goes by its files, which in a backup are the newest, with an alarm, or waits if its peers run a revision.
- **Test.** `test_empty_hosts_that_refuse_the_newest_revision_do_not_run_the_one_before`.
- **Cost.** An empty host reads the newest revision twice. While that one is refused, it cannot join hosts that run the one before.

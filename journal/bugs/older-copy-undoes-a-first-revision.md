# An older copy can undo a first revision

- **State.** Fixed.
- **Found by** a model tester of starts.
- **How it shows.** One engineer edits a program, and makes the plant's first revision with release 0.7.0. Or the hosts start from that folder, and a deploy of any release records what they run. A copy from before the edit, with no `.plant.toml.base`, then pulls, keeps its old file, and deploys it with no refusal. The commit of an upgrade changes nothing in that.
- **Cause.** Files that differ from a record of what the hosts started with count as edits, or no plant's first change could be deployed. A revision of 0.7.0 [does not say](folder-that-cannot-tell-its-base.md) whether it is such a record.
- **Fix.** The folder whose command records the first revision notes that as its base, so its own edits deploy as before. Any other folder with no base may be older than that revision, and must settle each file that differs. A first revision that `vplc stop` of 0.7.0 or the web page recorded costs one `vplc pull --keep`.
- **Test.** `test_an_older_copy_does_not_undo_what_the_hosts_started_with`.

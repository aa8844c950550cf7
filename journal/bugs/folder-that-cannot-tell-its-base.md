# A folder that cannot tell its base can undo a change

- **State.** Fixed.
- **Found by** a model tester of deploys.
- **How it shows.** One engineer edits `cap.st` and makes the plant's first revision with `--stopped`. An older copy with no `.plant.toml.base` then pulls, keeps its old `cap.st`, and deploys it with no refusal. So does a folder whose last deploy went to a bench with more revisions than the plant has.
- **Cause.** With one revision, an old file looks like an edit. A base with a higher number and a later time looks like revisions that were put back, and then a deploy is not checked.
- **Fix.** Each differing file is left to the user in the first case too, unless that revision only records what the hosts started with. A revision of 0.7.0 does not say which it is, and counts as such a record. The base now lists its ancestors, and revisions count as put back only if the newest is one of those. No clock or number decides that any more.
- **Test.** `test_an_older_copy_does_not_undo_the_only_revision` and `test_a_bench_with_more_revisions_hides_no_news`.

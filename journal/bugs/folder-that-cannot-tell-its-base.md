# A folder that cannot tell its base can undo a change

- **State.** Open.
- **Found by** a model tester of deploys.
- **How it shows.** One engineer edits `cap.st` and makes the plant's first revision with `--stopped`. An older copy with no `.plant.toml.base` then pulls, keeps its old `cap.st`, and deploys it with no refusal. So does a folder whose last deploy went to a bench with more revisions than the plant has.
- **Cause.** With one revision, an old file looks like an edit. A base with a higher number and a later time looks like revisions that were put back, and then a deploy is not checked.
- **Fix.** Not tried: leave each differing file to the user in the first case too, which costs a refusal for every edited copy of a new plant. For the second, note the base's ancestors.
- **Test.** None yet. The steps above show it in seconds, on a stopped plant.

# A recovery or a rebuild changed what programs meant

- **Ids.** leads 18, operator 12, operator 13, operator 14
- **State.** Fixed.
- **Found by** a model tester of the operator's tools.
- **How it showed.** The same files gave another output after the steps for lost revisions, after etcd was put back, or after a rebuild. No line was listed.
- **Cause.** The level was guessed from the keys or a formatted folder, and the rules were set to it.
- **Fix.** Both are read from the copy that the deploy goes on from, and that deploy keeps the rules. A backup has a second copy of its revision. A host refuses a guess that differs from its own revision. With no copy left, the deploy lists the lines that depend on the rules, and needs `--accept-loss`.
- **Tests.** `Recoveries` in tests/released/upgrade_revisions.py, and `UpkeepTest` in tests/e2e/deploy/test_upkeep.py.

# A pull goes by a revision that the hosts ignore

- **State.** Fixed.
- **Ids.** lineage 4.
- **Found by** a model tester of the fixes to revisions.
- **How it showed.** After the commit, a command of 0.8.0 deployed an edit with `--stopped`, which the hosts ignore. A colleague's pull took that edit as running. After the next deploy, a pull overwrote it in its author's folder. This was never released.
- **Cause.** Only hosts, deploys and backups passed over a revision that lowers the level.
- **Fix.** So do a pull and the past that it reads.
- **Tests.** `test_a_pull_neither_takes_their_edit_nor_takes_it_away` in `tests/released/upgrade_revisions.py`.

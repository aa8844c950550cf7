# In a folder from a backup, a pull of a newer EDS file breaks every command

- **State.** Fixed.
- **Ids.** operator 31.
- **Found by** a model tester.
- **How it showed.** `vplc stop` and the host exited with 2, since the file differed from the description's copy of it.
- **Cause.** The copy was dropped only if the description changed too.
- **Fix.** It is dropped whenever the pull replaces that file.
- **Tests.** `VendorsFileTest` in `tests/e2e/deploy/test_pull_conflicts.py`.

# Members of etcd that are set up apart make no cluster

- **Ids.** fixes11 7
- **State.** Fixed.
- **Found by** a model tester of the fixes.
- **How it showed.** After all of etcd's data was lost, `setup --new` was repeated on members that could not reach each other. Each exited with 0, but etcd did not serve, and a repeat mended nothing.
- **Cause.** A machine that had been set up before could draw [a token of its own](empty-folder-passes-for-new.md).
- **Fix.** Only the first member in `etcd` ever draws one. The others refuse `--new` while no member answers, as they did in a new plant.
- **Tests.** `test_addresses_change_and_all_data_is_lost` in tests/e2e/install/test_etcd_members.py.

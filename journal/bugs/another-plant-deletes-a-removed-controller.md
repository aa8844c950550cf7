# Another plant overwrites the values of a removed controller

- **Ids.** ledger 2
- **State.** Fixed. No release had it.
- **Found by** a model tester of [the smaller log](../what-the-log-leaves-out.md).
- **How it showed.** A host ran for a while with another `plant.id`, and that plant removed a controller. Once the first plant's id and files were back, its removed controller of the same name had no values.
- **Cause.** The host set the first plant's log and other files aside, but not `retained.removed-ID`. Both plants gave that file the same name.
- **Fix.** It moves to `foreign-ID-TIME` with the other files.
- **Tests.** `test_nothing_of_another_plants_folder_is_used_though_its_keys_had_no_id` in tests/e2e/starts/test_data_folder.py.

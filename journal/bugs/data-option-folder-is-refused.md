# A host refused its newest data folder, and advised overwriting it

- **Found by** a model tester of the fixes to revisions: `data_option_moved_into_description_loses_values`.
- **How it showed.** The folder of `--data` was later stated as `data`. Copying the old folder over it, as the refusal said, lost confirmed writes.
- **Cause.** The [guard on data folders](new-data-folder-loses-values.md) took no note of starts with `--data`.
- **Fix.** It notes that folder apart, and accepts it or an exact copy. A refusal names both. One note for both would let a drill's scratch folder displace the real one.
- **Test.** `test_the_folder_of_the_data_option_can_be_stated_in_the_description`.
- **Cost.** One more small file in the cache folder.

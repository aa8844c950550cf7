# A new `data` folder lost every retained value

- **Found by** a model tester of the operator's tools: `deploy_of_data_folder_loses_values`.
- **How it showed.** At the next start, controllers ran from initial values.
- **Cause.** Nothing remembered the old folder.
- **Fix.** The cache folder does. A host refuses to start unless the new folder has an exact copy of the `retained.log` that it left.
- **Test.** `test_a_new_data_folder_needs_the_contents_of_the_old`.
- **What failed.** At first any `retained.log` passed, so a copy that was made while the host ran, or the folder from before a move, went back to old values: `data_folder_change_goes_back_to_old_values`, by another model tester. The manual even advised copying first.
- **Cost.** `--data` is not checked, since drills use it for scratch folders.

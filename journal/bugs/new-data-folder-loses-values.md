# A new `data` folder lost every retained value

- **Found by** a model tester of the operator's tools: `deploy_of_data_folder_loses_values`.
- **How it showed.** At the next start, controllers ran from initial values.
- **Cause.** Nothing remembered the old folder.
- **Fix.** The cache folder does. A host refuses to start while only the old folder has stored values.
- **Test.** `test_a_new_data_folder_needs_the_contents_of_the_old`.
- **Cost.** `--data` is not checked, since drills use it for scratch folders.

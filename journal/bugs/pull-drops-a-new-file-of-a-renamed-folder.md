# A pull drops a new file if the other side has renamed its folder

- **State.** Fixed.
- **Ids.** lineage 1.
- **Found by** a model tester of the fixes to revisions.
- **How it showed.** One engineer renamed a program's folder, and another added a file to it. The pull exited with 0, and the next deploy left that file out of the program. Release 0.8.0 does the same.
- **Cause.** A rename counted only for the files of the base.
- **Fix.** A pull reads the folders of the base's description. A new file in one that the other side no longer names is a conflict. That needs the base's revision to be stored.
- **Tests.** `test_a_folders_rename_drops_no_file_that_a_colleague_has_added` and `test_a_colleagues_rename_of_a_folder_leaves_no_new_file_behind` in `tests/e2e/deploy/test_pull_conflicts.py`.

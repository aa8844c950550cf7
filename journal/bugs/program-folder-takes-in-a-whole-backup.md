# A whole backup kept hosts from starting

- **Found by** a model tester of the operator's tools: `whole_backup_keeps_hosts_from_starting`.
- **How it showed.** With `program = "."`, a backup below the plant's folder became part of the program. Hosts did not start, or deploys failed.
- **Cause.** A folder's search passed over [other copies](program-folder-takes-in-copies.md), but not these.
- **Fix.** It passes over a backup's draft, and a subfolder that has a `.toml` file and a `retained-values` folder with no program in it. So it knows backups of 0.4.0 too. The folder's name alone would hide a user's own files.
- **Test.** `Folder.LeavesOutAWholeBackupButNoFolderThatOnlyLooksLikeOne`, `test_a_programs_folder_does_not_take_it_in`.
- **Cost.** None.

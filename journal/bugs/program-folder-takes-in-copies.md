# A program's folder took in vplc's own files

- **Found by** a model tester of the operator's tools: `program_folder_takes_in_hosts_copies`.
- **How it showed.** With `program = "."`, every deploy after the first failed, and a backup kept a host from starting.
- **Cause.** Hosts' copies of revisions and backups end in `.st` too.
- **Fix.** A folder's search passes over both.
- **Test.** `Folder.LeavesOutBackupsAndAHostsCopies`.

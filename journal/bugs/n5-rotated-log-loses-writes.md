# Writes went into a renamed or cut log

- **Found by** a model tester of the disks: `disks/rotated_retained_log_loses_everything`.
- **How it showed.** Writes were confirmed, and a clean restart ran from initial values.
- **Cause.** The store looked only for a deleted file.
- **Fix.** After each sync, and at each idle flush, the path must name the open file, at the size that was written. If not, nothing is confirmed until a new file is in place. The last flush tries twice.
- **Test.** `FolderDiskTest.ConfirmsNothingIntoAFileThatWasRotated`.
- **Cost.** Two `stat` calls for each flush, off the lanes.

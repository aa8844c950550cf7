# A backup within the limit could not be made, or restored

- **Found by** model testers of the API and the disks: `api/backup_of_56_kb_fails`, `disks/backup_or_restore_refused_under_256kb`, `api/backup_with_unnamed_enum_value_not_restored`.
- **How it showed.** 56 KB of records made over 2 MB of text. An enumeration that held a number with no name was saved, and then refused.
- **Cause.** Each element repeated its members' names. `read` printed a number that `write` refuses on purpose.
- **Fix.** An array of structures is saved member by member, so a name stands once. A number with no name is printed as `INT#7`, which is taken back. A restore also takes the plain number of an older backup.
- **Test.** `ChangedProgram.IsSavedAndRestoredAtTheLimitOfSizeWhateverItsNames`, `Backup.AnEnumerationWithNoName*`.
- **Cost.** Where the names of enumerations would pass 2 MB, as a later tester showed (`enum_backup_of_64_kb_fails`), their arrays are saved as numbers, which do not follow a renumbering.
- **What failed.** Taking any plain number for an enumeration passed the script, but broke a test that rightly refuses a panel's stray 3.

# A pull knows only the files that were compiled

- **State.** Open.
- **Found by** a model tester of deploys.
- **How it shows.** A colleague excludes a TwinCAT block from the build and deploys. A pull then deletes that block's file, and does not bring the `.plcproj`. From a revision of 0.7.0, a pull puts a new `tank/lib/n.st` at `tank/n.st`.
- **Cause.** A revision has neither excluded files nor, as a rule, the `.plcproj`. One of 0.7.0 has only the names of files.
- **Fix.** Not tried: store the `.plcproj` and the names of excluded files with the list of a folder's files.
- **Test.** None yet. The steps above show it in seconds, on a stopped plant.

# A pull knows only the files that were compiled

- **State.** Fixed.
- **Found by** a model tester of deploys.
- **How it shows.** A colleague excludes a TwinCAT block from the build and deploys. A pull then deletes that block's file, and does not bring the `.plcproj`. From a revision of 0.7.0, a pull puts a new `tank/lib/n.st` at `tank/n.st`.
- **Cause.** A revision has neither excluded files nor, as a rule, the `.plcproj`. One of 0.7.0 has only the names of files.
- **Fix.** A revision stores each `.plcproj`, and a pull deletes no file that one excludes. To store the excluded files too would make revisions of code that never runs. The folder of a file in a revision of 0.7.0 was never stored, so nothing can restore it. The program is the same either way, and the manual says so.
- **Test.** `test_a_pull_brings_a_twincat_project_and_deletes_no_file_that_it_excludes`.

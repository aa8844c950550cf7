# A host that missed the last deploy refuses the right files

- **Ids.** fixes4 4
- **State.** Fixed.
- **Found by** a model tester of recent fixes.
- **How it shows.** A host is off during the last deploy, and the plant then goes back to files. That host says that the controller does not start, though its files are the deployed ones. The line runs on the other hosts.
- **Cause.** [The guard against old files](old-files-replace-a-deployed-program.md) goes by the last revision that this host ran. It cannot tell newer files from older ones.
- **Fix.** Going back to files is removed, and the guard with it. A host that has run a revision waits for one, and `vplc deploy --stopped` gives all hosts the same. See [only revisions run](../only-revisions-run.md).
- **Test.** tests/e2e/deploy/test_lost_lines.py.

# Going back to files started the first day's program

- **Ids.** pilot 16, fixes2 2
- **State.** Fixed.
- **Found by** a model tester who ran a plant by the manual.
- **How it showed.** Only one machine had been edited. Once the revisions were deleted, the others started a program that lacked an interlock.
- **Cause.** A host with no revision ran its files, whatever its stored state had run.
- **Fix.** A host that has run a revision runs no files. Two guards came before that. One compared the files with the stored state, which is older on a spare, so it refused the right files. The other compared them with the host's last revision, and [a host that had missed a deploy refused them too](late-host-refuses-the-right-files.md).
- **Test.** tests/e2e/deploy/test_lost_lines.py.

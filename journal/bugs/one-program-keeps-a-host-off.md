# One program can keep a whole host from starting

- **Ids.** disks 22, disks 25
- **State.** Open for the refused file, and for a host that lacks the code of all its programs, as in the script of disks 22.
- **Found by** a model tester of disks.
- **How it showed.** After an upgrade, every host exits if it has no gcc and one program's code has changed, or if the plant was never deployed and one file is refused.
- **Cause.** Only a stored program that the compiler refuses gets a stand-in.
- **Fix.** A program of a deployed plant also gets a stand-in if it lacks its code and there is no gcc. A host that has the code of none still exits, and says why.
- **What stays.** A stand-in for a refused file was left out. By reading, a host that restarts takes the files of a running one, so it could spread the refused file to sound hosts.
- **Test.** tests/e2e/deploy/test_missing_code.py. tests/open/test_revisions.py has the expected failure `test_a_refused_file_keeps_only_its_own_controller_off`.

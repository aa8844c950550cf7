# One program can keep a whole host from starting

- **Ids.** disks 22, disks 25
- **State.** Open for a host that lacks the code of all its programs, as in the script of disks 22. The refused file is fixed.
- **Found by** a model tester of disks.
- **How it showed.** After an upgrade, every host exits if it has no gcc and one program's code has changed, or if the plant was never deployed and one file is refused.
- **Cause.** Only a stored program that the compiler refuses gets a stand-in.
- **Fix.** A refused file gets a stand-in too, and so does a program that lacks its code where there is no gcc. The host does not offer that file to other hosts or to a deploy as what runs, so it cannot spread.
- **What stays.** A host that has the code of no program, or all of whose files are refused, exits and says why. It could run nothing.
- **Test.** tests/e2e/deploy/test_missing_code.py and tests/e2e/deploy/test_refused_file.py.
- **No expected-failure test.** What stays is a host that could run nothing, and those tests assert its message.

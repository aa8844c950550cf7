# One program can keep a whole host from starting

- **Ids.** disks 22, disks 25
- **State.** Fixed.
- **Found by** a model tester of disks.
- **How it showed.** After an upgrade, every host exits if it has no gcc and one program's code has changed, or if the plant was never deployed and one file is refused.
- **Cause.** Only a stored program that the compiler refuses got a stand-in.
- **Fix.** A refused file gets a stand-in too, and so does a program that lacks its code where there is no gcc, even if that is every program. The host has an alarm, and a deploy mends it. It does not offer that file to other hosts or to a deploy as what runs, so it cannot spread. In a plant that was never deployed, a host that can run none of its files still exits with the cause, as for any mistake in them.
- **Tests.** tests/e2e/deploy/test_missing_code.py and tests/e2e/deploy/test_refused_file.py.

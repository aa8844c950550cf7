# An old data folder does not catch up after lost revisions

- **Ids.** core3 8, K53
- **State.** Fixed.
- **Found by** a model tester of the core.
- **How it shows.** A host is replaced, and later the revisions are lost and made again. Another host then gets back a data folder from before both. It refuses the new revision with an alarm, and its controllers do not start.
- **Cause.** The host compares the new line of revisions with its own outdated one, in which the replaced host has seats.
- **Fix.** One attempt skipped the comparison once a peer had taken the new line. It was undone, since [the peer may be the outdated one](outdated-peer-costs-a-seat.md). It is now skipped only if the peer has left this host's newest revision, and not just an ancestor of that.
- **Test.** `OldFolderTest` in tests/e2e/deploy/test_recovery.py.

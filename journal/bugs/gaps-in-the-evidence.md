# Some promises rest on little evidence

- **Ids.** J41
- **State.** Open.
- **Found by** a model that read the journal.
- **How it showed.** It has not shown as a fault. The simulator has no fields with revisions, no real power cut has torn a block, and the test of the install runs no systemd.
- **Cause.** All tests run on one machine, with their folders in memory.
- **Fix.** None yet. It takes real servers whose power can be cut.
- **Test.** None, since what is missing is itself a test.

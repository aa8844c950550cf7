# A host with a full disk started the withdrawn program

- **Found by** a model tester of the core: `full_disk_starts_withdrawn_program`.
- **How it showed.** It could read the new revision but not copy it, and ran the old one.
- **Cause.** It fell back on its copy as if the archive were down.
- **Fix.** It counts as behind, and leaves the start to others.
- **Test.** `test_a_host_whose_disk_refuses_the_revision_starts_nothing`.
- **Cost.** If only its disk has the newest state, the controller waits for room.

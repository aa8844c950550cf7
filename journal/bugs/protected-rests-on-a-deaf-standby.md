# `protected` can rest on a standby that cannot hear an adapter or pass a station's frames

- **Ids.** H17
- **State.** Open.
- **Found by** a model that read the journal and the manual.
- **How it showed.** protected can rest on a standby that cannot hear an adapter or pass a station's frames.
- **What is known.** Three cases. A suspect host still counts as a standby. Port 2222 goes untested behind some firewalls. No test shows that a standby's port passes PROFINET's second MAC address (journal/profinet.md). The next death then trips the line. See [deaf-primary.md](../deaf-primary.md).
- **Partly mended.** A host that has left because it heard no inputs is now [the last choice for a standby](two-deaf-hosts-keep-a-controller.md).
- **Considered, and not built.** A standby could send a DCP request. From its card's own MAC address, that would pass the test below, and still miss a port that refuses a second address. From a third address, it could use up the room that a guarded port has for the controller's. From the controller's, it would draw the stations' inputs away from the primary.
- **Test.** `tests/open/cases/standby_that_passes_no_frames_is_protection.py`, as an expected failure.

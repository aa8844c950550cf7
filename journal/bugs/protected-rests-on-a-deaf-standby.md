# `protected` can rest on a standby that cannot hear an adapter or pass a station's frames

- **Ids.** H17
- **State.** Open.
- **Found by** a model that read the journal and the manual.
- **How it showed.** protected can rest on a standby that cannot hear an adapter or pass a station's frames.
- **What is known.** Three cases. A suspect host still counts as a standby. Port 2222 goes untested behind some firewalls. No test shows that a standby's port passes PROFINET's second MAC address (journal/profinet.md). The next death then trips the line. See [deaf-primary.md](../deaf-primary.md).
- **Test.** `tests/open/cases/standby_that_passes_no_frames_is_protection.py`, as an expected failure.

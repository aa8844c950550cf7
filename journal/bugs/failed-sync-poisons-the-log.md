# After a failed sync and a restart, a host appends behind a hole

- **Ids.** core 1
- **State.** Fixed.
- **Found by** a model tester of release 0.8.0.
- **How it showed.** A thin pool ran full, and the hosts were restarted with no reboot. After a later power cut all logs were damaged, and a confirmed write was gone.
- **Cause.** Linux keeps showing the pages of a failed sync, and tells of the failure once. The next process read the frame from the cache, and appended to it.
- **Fix.** It writes the last frame again, in place, before its first append, and rewrites the log if that fails. Only that frame can be affected, since a process appends nothing after an error. A rewrite at each start would have kept a host with a full disk from using its reserve. The audit log has no such step, and can have a hole of zeros.
- **Tests.** `LogAfterAFailedSync.TheNextProcessAppendsBehindNoHole`.

# A host serves fewer large streams than was promised

- **Ids.** Promises R11 and R12
- **State.** Open.
- **Found by** a model's review of the fixes against the promises.
- **How it showed.** Beside two streams of 100,000 tags, a third of 5,000 gets 429, and a large array is `bad_tag` though the program has it. The manual had promised 16 streams of 100,000 tags.
- **Cause.** [The bound on their memory](streams-take-a-gigabyte.md) is a room of 200,000 tags for each host. It weakened the promise, and did not make tags cheaper.
- **Fix.** None was tried. The cap stays, since a host that runs out of memory stops controllers. To try: streams could share one entry for each tag, and a value that waits for room could have a quality of its own.
- **Test.** `RoomTest` in `test_stream_limits.py` demands both refusals. No expected failure demands the old promise.
- **No expected-failure test.** Other tests demand these limits, which keep a host's memory bounded.

# A host serves fewer large streams than was promised

- **Ids.** Promises R11 and R12
- **State.** Fixed.
- **Found by** a model's review of the fixes against the promises.
- **How it showed.** Beside two streams of 100,000 tags, a third of 5,000 gets 429, and a large array is `bad_tag` though the program has it. The manual had promised 16 streams of 100,000 tags.
- **Cause.** [The bound on their memory](streams-take-a-gigabyte.md) is a room of 200,000 tags for each host. It weakened the promise, and did not make tags cheaper.
- **Fix.** A value that finds no room has the quality `no_room`. The cap stays as a stated limit, since a tag takes about 400 bytes in each stream, and a host that runs out of memory stops controllers. To raise it, streams would have to share one entry for each tag.
- **Test.** `RoomTest` in `test_stream_limits.py` demands both refusals.

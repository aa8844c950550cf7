# Streams took a gigabyte

- **Ids.** stress 8
- **State.** Fixed.
- **Found by** a model tester of crashes and growth.
- **How it showed.** Sixteen streams of 100,000 tags took 1,080 MB, and half of it stayed.
- **Cause.** Nothing bounded their sum, each was built before the limit was looked at, and its thread gave nothing back.
- **Fix.** Streams share a room that is counted in tags, and get their share before they are built. Large values count by their size. The same load peaked at 144 MB in one run.
- **Test.** `Share.*` and `test_stream_limits`.
- **Cost.** A host serves two streams of the largest size, where it tried sixteen. That is [an open bug](streams-share-too-little-room.md).

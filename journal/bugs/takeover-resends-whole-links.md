# Takeover resends whole links

- **Ids.** core 5
- **State.** Fixed.
- **Found by** a model tester of the core.
- **How it showed.** A takeover or drain sends every link again in full, so receivers of many large links stop briefly.
- **Cause.** Each seat has its own stream.
- **Fix.** A receiver sends a digest of each sixteenth of a large bundle, and a new stream leaves out the pieces that match. See [the design](../links.md#after-a-takeover).
- **Test.** `Links.ATakeoverSendsNoLargeValueAgainThatHasNotChanged` and `Links.APieceThatHasChangedBackIsNotTakenForKept`.

# A device that a deploy adds loses its `word_order`

- **Ids.** core5 1
- **State.** Fixed.
- **Found by** a model tester of the core.
- **How it showed.** A deploy added a Modbus device with `word_order = "low_first"` to a running controller, or stated that order for one that was there. Each host that restarted then refused the program, and the line stopped.
- **Cause.** The deploy erased that order to compare two devices, and stored the copy. A device that stayed kept its old blocks.
- **Fix.** Blocks compare by what they send, so nothing is erased. A stored map takes the stated orders from its revision's description, which also mends revisions that are already stored.
- **Test.** `Rewire.AnAddedDeviceKeepsItsWordOrder` and `Rewire.StatingTheWordOrderThatADeviceHadIsNoChange`.

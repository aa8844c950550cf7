# A part of a removed controller's file keeps the last room of a disk

- **Ids.** ledger 3
- **State.** Fixed. No release had it.
- **Found by** a model tester of [the smaller log](../what-the-log-leaves-out.md).
- **How it showed.** A controller was removed while a disk refused writes. Its `retained.removed-ID` stayed there unfinished, even after the controller had come back. No value was lost.
- **Cause.** After a failed write the image stayed in the log, and nothing deleted what had been written.
- **Fix.** The host deletes it at once.
- **Tests.** `RemovedController.LeavesNoPartOfItsFileOnAFullDisk`.

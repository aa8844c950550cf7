# A backup of 0.4.0 shifts an array whose range has moved

- **Ids.** U22
- **State.** Open.
- **Found by** a model's review of the documented limits.
- **How it showed.** The restore fills the array in order, names it, and goes on.
- **Cause.** Such a file has no indexes, so nothing tells a moved range from an unchanged one.
- **Fix.** None. The same file is right for one old program and wrong for another. To ask first would refuse the plain restore of every such backup with an array, which the tests of earlier releases require to work.
- **Test.** `KnownBugRestore.ABackupWithoutIndexesShiftsNoArray`.

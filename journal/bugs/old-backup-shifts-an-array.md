# A backup of 0.4.0 shifts an array whose range has moved

- **Ids.** U22
- **State.** Fixed.
- **Found by** a model's review of the documented limits.
- **How it showed.** The restore fills the array in order, names it, and goes on.
- **Cause.** Such a file has no indexes, so nothing tells a moved range from an unchanged one.
- **Fix.** The same file is right for one old program and wrong for another, so the user must say which: such an array is refused without `--by-position`. See [values after a change](../values-after-a-change.md).
- **Test.** `Restore.FillsAnArrayWithoutIndexesOnlyIfToldTo`, and the backups of releases 0.1.0 to 0.4.0 in `tests/released`.

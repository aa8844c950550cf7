# An old backup from an unfinished deploy is restored by position

- **Ids.** H12
- **State.** Fixed.
- **Found by** a model that read the journal and the manual.
- **How it showed.** A backup of the whole plant, of 0.6.0 or earlier, has arrays and latches only by their order. It was trusted if the plant ran the program of its newest revision. During an unfinished deploy its values are those of the program before.
- **Cause.** Nothing in such a backup says which of the two ran. See [values-after-a-change.md](../values-after-a-change.md).
- **Fix.** The backup also has the revision before. Both programs are compiled, and it vouches for a controller only if their layouts are equal. Otherwise the values in doubt need `--by-position`, even if that deploy had ended.
- **Test.** `OldBackup.VouchesForNoOrderThatItsLastDeployChanged`.

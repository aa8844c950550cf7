# An old backup from an unfinished deploy is restored by position

- **Ids.** H12
- **State.** Open.
- **Found by** a model that read the journal and the manual.
- **How it showed.** An old whole-plant backup taken during an unfinished deploy is restored by position, unasked.
- **What is known.** The journal says that the rule "misjudges" this case. It needs a backup with no legend, and an edit that reorders. See [values-after-a-change.md](../values-after-a-change.md).
- **Test.** None. It needs a backup whose revision is of 0.6.0 or earlier, which the tests no longer build.

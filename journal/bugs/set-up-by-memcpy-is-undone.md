# What a new instance's `FB_init` writes by `MEMCPY` is undone, unasked

- **Ids.** values 30
- **State.** Fixed.
- **Found by** a model tester of values across changes.
- **How it showed.** A table lacked the new entry after a deploy that exited with 0.
- **Cause.** Only assignments were watched during the set-up.
- **Fix.** Under the rules of 0.9, copies and fills are watched too. A start asks as well, if the value is retained.
- **Tests.** `OnlineChange.AsksBeforeItUndoesWhatASetUpCopiesOrWritesToARetainedValue`.

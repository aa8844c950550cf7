# Amendments from before a rebuild take a controller off its hosts

- **Ids.** seats 3
- **State.** Fixed.
- **Found by** model testers of release 0.8.0.
- **How it showed.** One old data folder passed its amendments on to all hosts. The copies lost their seats, and a confirmed write with them.
- **Cause.** An amendment was matched by founding and revision, and a rebuild has the same.
- **Fix.** From level 0.9 it names its birth. A seat's host takes none of an earlier birth, and the primary's answers it with the seats that it has.
- **Tests.** `Noticeboard.ItTakesNoAmendmentFromBeforeTheRunThatASeatKnows`, and `RebuildTest` in `tests/e2e/starts/test_whose_disk.py`.

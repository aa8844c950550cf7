# A field of 0.8.0 follows a revision that the hosts ignore

- **Ids.** leads 19
- **State.** Open.
- **Found by** a model that fixed the rest of it.
- **How it showed.** It is what stays of [an old command that lowered the level](old-command-lowers-the-level.md). It was found by reading.
- **Cause.** Only hosts and fields of this release know to pass such a revision over.
- **Fix to try.** Have a host record a later revision that undoes it.
- **Test.** None. None has been written yet, for lack of time. It needs a field and a command of the earlier release, as in `tests/released/upgrade_revisions.py`.

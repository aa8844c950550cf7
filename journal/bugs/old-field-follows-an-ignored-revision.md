# A field of 0.8.0 follows a revision that the hosts ignore

- **Ids.** leads 19
- **State.** Fixed.
- **Found by** a model that fixed the rest of it.
- **How it showed.** It is what stayed of [an old command that lowered the level](old-command-lowers-the-level.md). That command gave a segment another address. The old field listened there, and the line waited for its coupler for good.
- **Cause.** Only hosts and fields of this release know to pass such a revision over.
- **Fix.** Within seconds of its start, a host records a revision that has what the hosts run. See [one line of revisions](../one-line-of-revisions.md#fields-of-the-earlier-release).
- **Tests.** `test_an_old_field_comes_back_from_their_revision` and `test_so_it_does_after_a_stop_of_this_release` in `tests/released/upgrade_revisions.py`.

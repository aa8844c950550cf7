# Revisions that were put back made hosts give up the newest state, or blocked every deploy

- **Ids.** leads 2, leads 25
- **State.** Fixed.
- **Found by** a model tester of the core.
- **How it showed.** A stopped deploy on an older copy of the revisions made a move again, and a resume gave an old value. With a copy from before a change of hosts, that deploy was refused.
- **Cause.** The deploy planned from the archive, though a host's folder had a later revision.
- **Fix.** It plans from that copy: [one line of revisions](../one-line-of-revisions.md).
- **Tests.** `MovedTest` in tests/e2e/deploy/test_recovery.py.

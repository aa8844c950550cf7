# A rollback after `--rebalance` undid one deploy too many

- **Ids.** deploy 9, dataleads 30
- **State.** Fixed.
- **Found by** a model tester of deploys.
- **How it showed.** Every controller went back to an older program. After a failed deploy, a rollback did nothing.
- **Cause.** A rollback skipped revisions by their marks of holds.
- **Fix.** It skips exactly those that change no text and no placement, and says which revision it undoes. So it also gets past a late consent.
- **Regression.** The second case came back when seats began to change live. A move that is given up leaves the hosts in another order, and may add some, so it passed for a change. Such steps are now skipped too.
- **Test.** tests/e2e/reshape/test_places.py has the first case, and `LastChange.*` the second.

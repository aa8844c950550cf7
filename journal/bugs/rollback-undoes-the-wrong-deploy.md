# A rollback after `--rebalance` undid one deploy too many

- **Ids.** deploy 9, dataleads 30
- **State.** Fixed.
- **Found by** a model tester of deploys.
- **How it showed.** Every controller went back to an older program. After a failed deploy, a rollback did nothing.
- **Cause.** A rollback skipped revisions by their marks of holds.
- **Fix.** It skips exactly those that change no text and no placement, and says which revision it undoes. So it also gets past a late consent.
- **Regression.** The second case came back when seats began to change live. A move that is given up leaves the hosts in another order, and may add some, so it passed for a change. Such steps are now skipped too.
- **A killed move.** That rule missed a move that a deploy of the old files takes back, since its steps close the newcomers' seats in turn. Now a revision that only closes seats is never a change, and the one that ends such steps is compared with the one before them all. If it only moved seats, the rollback says so.
- **Wrong advice.** A deploy first finishes the revision before it. If that failed, it advised `--rollback`, which undid that earlier deploy. 0.7.0 did so too. Only a failure of the command's own revision gives that advice now.
- **Wrong blame.** A primary frees the seats that a failed move left closed by an amendment, so a deploy that raced with it blamed healing. It is still refused, and works when repeated, but names the move.
- **Test.** tests/e2e/reshape/test_places.py has the first case, and `LastChange.*` the second and the killed move. `test_one_that_has_recorded_nothing_advises_no_rollback` has the advice, and `SeatNews.*` the blame.

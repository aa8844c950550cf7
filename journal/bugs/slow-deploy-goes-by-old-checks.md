# A deploy that had waited for a move went by its checks from before

- **Ids.** leads 30, leads 34, seats 14
- **State.** Fixed.
- **Found by** a model tester of the core.
- **How it showed.** It voided the healing of another controller, which lost a write. It removed a controller that had been started meanwhile, or gave a lost one `after_power_loss = "restart"`.
- **Cause.** The checks ran before the wait, and the revision was recorded after it.
- **Fix.** They run again before each step and before the wanted revision. A new `restart` always counts only for states that have run its revision.
- **Tests.** tests/e2e/deploy/test_slow_deploy.py.

# A stop is confirmed by hosts that do not hold the controller

- **Ids.** seats 1, leads 5, leads 6, leads 31, operator 1, operator 2
- **State.** Fixed.
- **Found by** model testers of release 0.8.0.
- **How it showed.** `vplc stop` answered "Held" with 0. The machine ran on, or started by itself later.
- **Cause.** A hold counted a majority of the seats in the asker's description. Those could be newcomers, former members, or the few spares that an old desk or a host that was behind knew of.
- **Fix.** Each seat answers with the members that it knows. The hold asks all of the newest, needs their majority, and fails if it cannot name one of them. See [the design](../only-members-count.md).
- **Tests.** `HoldCount.*`, and `tests/e2e/deploy/test_old_desks.py`.

# One spare whose disk hangs stops all healing of a controller

- **Ids.** seats 6
- **State.** Fixed.
- **Found by** model testers of release 0.8.0.
- **How it showed.** No dead host was healed, and at last no write was confirmed.
- **Cause.** A step waits until every member has the layout. The healer saved an amendment before it took it up, and the host then waited for its flusher.
- **Fix.** The save has a thread of its own, is awaited for a second, and raises the alarm. An amendment that adds and removes no seat of this host does not stop the flusher.
- **Tests.** `test_a_spare_whose_disk_hangs_holds_no_step_up` in `tests/e2e/reshape/test_healing_troubles.py`.

# A server from before a rebuild wins if its revision is dated ahead

- **Ids.** lineage 5
- **State.** Open, where all clocks agree with the wrong date.
- **Found by** a model tester of the fixes to revisions.
- **How it showed.** A machine whose calendar was a year ahead deployed. The plant was later rebuilt with no copy of a revision, and then a server of the old plant came back. It started its old controller, and the status, a stop and a backup went by its revision. With right calendars that was [fixed](old-server-after-a-rebuild.md) before.
- **Cause.** Between two lines of revisions that know nothing of each other, the later date decided.
- **Fix.** A date does not count if another clock refutes it, and the line with more hosts then wins. See [one line of revisions](../one-line-of-revisions.md#a-wrong-calendar). It stays open where no clock can refute the date any more, or the old servers are as many as the new.
- **Tests.** `WrongCalendarTest` in `tests/e2e/deploy/test_recovery.py`, and `Recovery.ADateThatAnotherClockRefutesGivesWayToMostHosts`.
- **No expected-failure test.** What stays looks the same as a plant that was rightly rebuilt on that server.

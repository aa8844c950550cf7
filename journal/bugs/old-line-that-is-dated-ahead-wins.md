# A server from before a rebuild wins if its revision is dated ahead

- **State.** Open.
- **Ids.** lineage 5.
- **Found by** a model tester of the fixes to revisions.
- **How it showed.** A machine whose calendar was a year ahead deployed. The plant was later rebuilt with no copy of a revision, and then a server of the old plant came back. It started its old controller, and the status, a stop and a backup went by its revision. With right calendars that is [fixed](old-server-after-a-rebuild.md).
- **Cause.** Between two lines of revisions that know nothing of each other, the later time decides.
- **Fix.** None was tried. To prefer the line that etcd has would let an old etcd and one old server halt the starts of a sound plant.
- **Expected failure.** `WrongCalendarTest` in `tests/open/test_revisions.py`.

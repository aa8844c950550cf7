# A host that cannot take one seat follows no amendment

- **Ids.** leads 45, H22
- **State.** Fixed.
- **Found by** model testers of release 0.8.0.
- **How it showed.** Its streams stayed stale while a stand-in ran the controller.
- **Cause.** The host kept its old plant when any part of the new one failed.
- **Fix.** It goes by the new seats of the other hosts, leaves its own out, and keeps trying.
- **Tests.** `test_readers_find_a_stand_in_though_their_host_cannot_take_a_seat` in `tests/e2e/reshape/test_healing_troubles.py`.

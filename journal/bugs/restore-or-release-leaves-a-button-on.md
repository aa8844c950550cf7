# A restore, or the release of a force, leaves a button on

- **Ids.** scada 8, scada 15
- **State.** Fixed.
- **Found by** a model tester, on real processes.
- **How it showed.** Reads and backups showed the press of a wired member, and a restore made it last. A released force left TRUE, so the next press had no edge.
- **Cause.** Only the address was put back after a scan, and not the member. Restores and releases knew nothing of momentary tags.
- **Fix.** Members are put back too. A restore and a release write FALSE to every momentary tag.
- **Tests.** `IsSeenThroughAWiredMemberWhichNoReadShowsOn` in `tests/sim/press_test.cpp`, and `test_neither_a_released_force_nor_a_restore_leaves_a_button_on` in `tests/e2e/calls/test_presses.py`.

# A server from before a rebuild took couplers, and served an old Modbus map

- **Ids.** leads 12, leads 13
- **State.** Fixed.
- **Found by** a model tester of the core.
- **How it showed.** It started its old run, and a coupler got old values. A panel's write there went to another tag.
- **Cause.** It refused the new revision and went by its own. Only a peer that had left its line could tell it that it was behind, and rebuilt hosts have left none.
- **Fix.** A host is behind while a peer runs a later revision of any line. A rebuild goes on with the backup's line. The primary compares the map of a panel's write that names a higher number, too.
- **Tests.** `OldLineTest` in tests/e2e/deploy/test_recovery.py, and `PanelWriteBesideADeploy` in tests/stream/panel_test.cpp.

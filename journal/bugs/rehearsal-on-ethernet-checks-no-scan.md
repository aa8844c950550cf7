# The rehearsal of an upgrade on Ethernet checks no scan

- **Ids.** keeper 8
- **State.** Fixed.
- **Found by** a model tester of the operator's tools.
- **How it showed.** `vplc drill --upgrade-from` ended with "not shown" under `--ethernet`, which every plant with real addresses or PROFINET needs.
- **Cause.** The drill read its copy of the description by the newest rules, so its programs were not those that the hosts ran.
- **Fix.** The copy keeps the rules of the original.
- **Tests.** `Drill.test_so_it_is_on_ethernet` in tests/released/upgrade_cases.py.

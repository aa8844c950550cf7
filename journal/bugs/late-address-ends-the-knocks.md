# A route that once led elsewhere ended the test of UDP port 2222

- **State.** Fixed.
- **Ids.** outside 3
- **Found by** a model tester.
- **How it showed.** The hosts' ports got their addresses late. A standby whose firewall dropped the port then counted as protection for good.
- **Cause.** The primary answered knocks on one interface, and looked for those answers on the one that the default route had given.
- **Fix.** It goes by the present route.
- **Tests.** `LateAddresses` in `test_firewall.py`.

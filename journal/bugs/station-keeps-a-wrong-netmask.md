# A station kept a netmask that left the hosts out

- **State.** Fixed.
- **Ids.** outside 8
- **Found by** a model tester.
- **How it showed.** It had its address from another tool, and never connected.
- **Cause.** Only the address was compared.
- **Fix.** It is set again unless its netmask includes the host.
- **Tests.** `NarrowMask` in `test_profinet.py`.

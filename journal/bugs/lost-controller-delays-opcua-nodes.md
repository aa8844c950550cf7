# A lost controller delays OPC UA's new nodes

- **Ids.** doors 6
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** It takes one exposed controller that is lost or out of reach. Expected: 0.6 s, as in the control. Got: 6.4 s. It can be three of the lost controller's periods and 2.7 s. Removed nodes stay for as long.
- **Cause.** One loop asked for the list and looked for a better host. That look waits until the other host calls the lost controller stale.
- **Fix.** They are two loops.
- **Tests.** `tests/open/cases/lost_controller_delays_opcua_nodes.py`.

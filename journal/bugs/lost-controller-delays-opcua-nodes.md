# A lost controller delays OPC UA's new nodes

- **Ids.** doors 6
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** It takes one exposed controller that is lost or out of reach. Expected: 0.6 s, as in the control. Got: 6.4 s. It can be three of the lost controller's periods and 2.7 s. Removed nodes stay for as long.
- **Cause.** One loop asks for the list and looks for a better host (opcua/src/feed.js:170). That look waits until the other host calls the lost controller stale (feed.js:204).
- **Fix to try** is to two loops.
- **Test.** `tests/open/cases/lost_controller_delays_opcua_nodes.py`, as an expected failure.

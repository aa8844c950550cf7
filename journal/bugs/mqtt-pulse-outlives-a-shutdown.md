# An MQTT pulse outlives a shutdown of the plant

- **Ids.** clients5 2, fixes9 10
- **State.** Fixed.
- **Found by** a model tester of the clients and connectors.
- **How it showed.** All hosts got SIGTERM amid a pulse. The jog was retained, and the motor ran after the start.
- **Cause.** A host gave up its seats before it finished its commands.
- **Fix.** A pulse is [a press](../presses.md), and no stored state has its value. The first fix had a host finish its commands before it gave up its seats. That left a node with no seat, and a node's crash.
- **Test.** `test_one_ends_though_the_node_dies` and `test_one_ends_in_a_clean_shutdown`.

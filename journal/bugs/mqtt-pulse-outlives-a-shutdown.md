# An MQTT pulse outlives a shutdown of the plant

- **Ids.** clients5 2, fixes9 10
- **State.** Open at periods of seconds, which is not traced, and where the edge node has no seat of the controller.
- **Found by** a model tester of the clients and connectors.
- **How it showed.** All hosts got SIGTERM amid a pulse. The jog was retained, and the motor ran after the start.
- **Cause.** A host gave up its seats before it finished its commands.
- **Fix.** It now finishes them first, and so keeps the controller running if it has a seat. If it has none, the controller's hosts can still end the run before the release. The whole fix is to give all parts to the primary at once, which would also cover the node's crash.
- **Test.** `test_one_ends_in_a_clean_shutdown`.
- **No expected-failure test.** What stays is a race between the hosts' shutdowns.
- **Cost.** A command that is stuck can hold up its host's handovers for 10 s.

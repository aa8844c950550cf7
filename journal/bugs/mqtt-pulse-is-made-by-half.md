# A pulse over MQTT stayed on

**Since 0.8.0** a pulse is [a press](../presses.md). The code that this entry describes is gone, and `tests/mqtt/test_pulses.py` has its tests.

- **Ids.** clients 10, dataleads 23
- **State.** Fixed.
- **Found by** a model tester of the clients and connectors.
- **How it showed.** Of TRUE and FALSE in one command only TRUE was made, if the node's host was stopped or the limit of 10 s fell between them.
- **Cause.** Each part was an errand of its own, with its own check of the age, the lease and a cancellation.
- **Fix.** A command is one errand, and only its first part has those checks. A session ends only after the commands that have begun. A host that has stood still for 2 s and lost its lease gives up the rest, since another node may have made later commands. To outlive a crash, both parts would have to go to the primary at once.
- **Test.** `tests/mqtt/test_commands.py`.
- **Cost.** A stop of the host can take 10 s longer.

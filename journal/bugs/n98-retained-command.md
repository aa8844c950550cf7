# A retained command was carried out

Found by a model tester of SCADA: `scada/retained_command_is_carried_out`.

- **Showed:** it was written once, if the node was alive.
- **Cause:** MQTT 3.1.1 clears the flag for a subscriber that is there already.
- **Fix:** hosts speak MQTT 5, with "retain as published", and fall back on 3.1.1 if the broker refuses.
- **Test:** `CommandTest`, and `test_one_that_lacks_version_5_serves_and_a_dark_node_falls_silent`.
- **Cost:** a failed connection is tried twice.
- **Besides:** a broker with only 3.1.1 sends the same bytes for both kinds of command, so there it is still carried out once. It is never repeated.

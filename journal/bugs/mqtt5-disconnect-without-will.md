# The edge node left an MQTT 5 broker with the wrong reason

- **Found by:** A model that checked the move to MQTT 5 against Sparkplug's test assertions. No release had it.
- **Showed as:** A stopped node's `DISCONNECT` had the reason 0. Sparkplug 3 demands 4, "with will message".
- **Cause:** The farewell of 3.1.1 was kept for both versions.
- **Fix:** `Connection::take_leave` gives that reason with version 5.
- **Test:** `test_with_5_it_disconnects_with_its_will`.
- **Cost:** SCADA gets the same `NDEATH` twice, since the node must also publish it.

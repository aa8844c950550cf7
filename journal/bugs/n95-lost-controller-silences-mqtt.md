# One lost controller silenced MQTT

Found by a model tester of SCADA: `scada/one_lost_controller_silences_mqtt`.

- **Showed:** no data and no death for 17 s after a deploy.
- **Cause:** the node published nothing until every controller had answered or turned stale.
- **Fix:** it waits half a second at the most, and each device is born when it answers.
- **Test:** `LostControllerTest` in `tests/mqtt/test_troubles.py`.
- **Cost:** a slow controller's birth comes after the node's.

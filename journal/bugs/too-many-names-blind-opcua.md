# A deploy of too many names blinds OPC UA

- **Ids.** clients 24
- **State.** Fixed.
- **Found by** a model tester of the clients and connectors.
- **How it showed.** With no MQTT, a deploy may expose over 2 MB of names. All OPC UA tags then turn Bad.
- **Cause.** The check counts only what MQTT and Modbus serve.
- **Fix.** A check or deploy counts all names once some tag can be served only by OPC UA. With MQTT, the description does not say whether OPC UA is used too, so there the limit in its manual holds unchecked.
- **Test.** `tests/e2e/scada/test_many_names.py`.

# Readers blind the panels

- **Ids.** clients3 11
- **State.** Fixed.
- **Found by** a model tester of the clients.
- **How it showed.** With 64 streams of `read.token`, each read of a panel got exception 11, with no alarm.
- **Cause.** Panels share a host's 64 places for subscriptions with all other readers.
- **Fix.** Hosts mark the streams for their panels and MQTT, which have 64 places of their own.
- **Test.** `tests/e2e/scada/test_many_readers.py`.

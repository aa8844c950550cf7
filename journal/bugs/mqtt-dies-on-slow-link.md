# On a slow link the MQTT node never sends data

- **Ids.** clients 20
- **State.** Open for the first deaths, where one controller's birth alone needs over 5 s. Fixed otherwise.
- **Found by** a model tester of the clients and connectors.
- **How it showed.** If its births need over 10 s, the MQTT node dies again and again, and sends no data.
- **Cause.** All births are published at once, and the ping waits behind them.
- **Fix.** Births go out in portions that the broker confirms, so pings pass between them. No ping can pass a single birth, and a connection's keep-alive cannot change. So a host whose node has died in a birth connects with a keep-alive of a minute, or then five, until its births are quick again. Each host learns that by one death.
- **Test.** `tests/mqtt/test_slow_births.py`. `tests/mqtt/test_troubles.py` has that first death as an expected failure.

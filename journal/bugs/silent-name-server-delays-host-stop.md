# A silent name server delayed a host's stop

Found by a model tester of the clients: `silent_name_server_delays_host_stop`.

- **Showed:** the host ended 10 s after SIGTERM.
- **Cause:** libmosquitto looks up the broker's name on the caller's thread.
- **Fix:** a thread that nobody waits for looks it up first.
- **Test:** `tests/mqtt/test_name_server.py`.
- **Cost:** two look-ups for each connection. A server that falls silent between them still delays a stop.

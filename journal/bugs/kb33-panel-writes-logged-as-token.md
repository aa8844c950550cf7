# Writes with no token were logged as `operate.token`

Found by an earlier audit: KB33.

- **Showed:** the audit log named a holder who had not asked.
- **Cause:** a host passes such a write on with the plant's own token.
- **Fix:** it marks the write, and the primary logs the holder `no token`. Only `operate.token` may set that mark.
- **Test:** `test_panel_writes.py` and `CommandTest` read the log.
- **Cost:** none. Modbus and MQTT still have no authentication here: whoever reaches them writes what is `writable`.

# A subscription stays stale on a slow link

- **Ids.** clients 21
- **State.** Fixed.
- **Found by** a model tester of the clients and connectors.
- **How it showed.** `vplc subscribe` stayed stale if its first sample needed over 3 s.
- **Cause.** A stream that lags was opened anew, with a whole sample again. And the time that the names take to reach the host counts as every sample's age.
- **Fix.** After a whole sample, a stream has four times its lag to catch up. The host's clock for a stream starts with the request's head, and the subscriber waits for the names to get through. Its streams now outlast its reading the plant again, which it does every 5 s while it is stale. The names have the 10 s of any request's body, and past that the subscriber says so.
- **Test.** `tests/e2e/scada/test_slow_link.py`.

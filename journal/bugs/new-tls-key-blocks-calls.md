# Replacing the TLS key of a running plant blocks stops

- **Ids.** pilot 6
- **State.** Fixed.
- **Found by** a model tester of a pilot plant.
- **How it showed.** From the copy until the last host had restarted, commands and panels' stops failed.
- **Cause.** A host serves the key that it started with, and each party trusts one key.
- **Fix.** A running host takes up a new key beside those that it had, both to serve and to trust. Each client names the key that it wants as the handshake's server name. A stop tries again while a host has yet to take the key up.
- **Test.** `tests/e2e/calls/test_new_tls_key.py`.

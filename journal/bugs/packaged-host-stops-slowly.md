# A packaged host can take 15 minutes to stop

- **Ids.** H42
- **State.** Open.
- **Found by** a model that read the journal and the manual.
- **How it showed.** A packaged host can take 15 minutes to stop, and stops pressed back to back hold up a deploy.
- **What is known.** Both are documented. By inference, a UPS script that only stops the service may lose power first. See [taking-turns.md](../taking-turns.md).
- **Test.** None. The wait is meant, and only its length is at fault. A test would need systemd and a quarter of an hour.

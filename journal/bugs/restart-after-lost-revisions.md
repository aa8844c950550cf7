# A new `after_power_loss = "restart"` started a lost machine after lost revisions

- **Ids.** leads 15
- **State.** Fixed.
- **Found by** a model tester of the core.
- **How it showed.** The setting was deployed after a power cut that had also emptied etcd, and the machine ran with no resume.
- **Cause.** The state's number of the old line was above that of the revision which gave the consent.
- **Fix.** Numbers count on. Where no copy was found, a state with a higher number than the plant's gives no consent.
- **Tests.** `ConsentTest` in tests/e2e/deploy/test_recovery.py.

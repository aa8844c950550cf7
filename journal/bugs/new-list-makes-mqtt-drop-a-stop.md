# A deploy of another list of tags makes MQTT drop a slow controller's stops

- **Ids.** doors 2
- **State.** Fixed.
- **Found by** a model tester, on real processes.
- **How it showed.** 10 of 12 stops for a controller with a period of 3 s were refused as out of sight, while it ran.
- **Cause.** The node forgot the tags' former types with the first births, which do not wait for a slow controller's sample.
- **Fix.** It keeps them until every controller has been heard, or has turned stale.
- **Tests.** `SlowControllerTest` in `tests/mqtt/test_deploys.py`.

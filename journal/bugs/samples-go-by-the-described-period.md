# After a deploy of a shorter period, streams turn stale too soon or too late

- **State.** Fixed.
- **Ids.** scada 13, scada 21.
- **Found by** a model tester.
- **How it showed.** MQTT gave a `DDEATH` for a running controller, and dropped a stop in that time. `vplc subscribe` said `good` for 10.7 s after its hosts had frozen.
- **Cause.** A sample's life went by the reader's description, which changes before the controller does, or never.
- **Fix.** Each sample carries its period, which is the longer of two during a change. A reader of 0.8.0 skips it.
- **Tests.** `tests/e2e/scada/test_shorter_period.py`.

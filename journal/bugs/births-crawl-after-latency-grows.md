# MQTT births crawled once the broker's latency had grown

- **Ids.** fixes9 7
- **State.** Fixed.
- **Found by** a model tester of the latest fixes.
- **How it showed.** A rebirth of 500 KB took 38 s with no data, after the latency had grown to 0.85 s.
- **Cause.** [Portions of births](mqtt-dies-on-slow-link.md) were judged by the handshake's round trip, so they stayed at 16 KB.
- **Fix.** The quickest portion of the present births counts as latency too, up to 1 s. More would let a portion outlast the keep-alive on a narrow link.
- **Test.** `tests/mqtt/test_slow_births.py`.

# A tag that had just been born refused MQTT commands

- **Ids.** fixes9 8
- **State.** Fixed.
- **Found by** a model tester of the latest fixes.
- **How it showed.** After a deploy had exposed it, its controller was called out of sight while other devices' births were queued.
- **Cause.** Commands were read by the former births until [the last portion](mqtt-dies-on-slow-link.md) had gone out.
- **Fix.** The former birth counts only for a device whose new one has not been published.
- **Test.** `tests/mqtt/test_slow_births.py`.

# A new `strings` setting misses open subscriptions

- **Ids.** scada 10
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** A deploy only set `strings = "windows-1252"`. The stream and MQTT went on with Latin-1, marked good, and a command with a euro sign was stored as UTF-8 bytes.
- **Cause.** The setting is no part of a program's id, so the edition stayed, and the sampler kept the tags that it had looked up.
- **Fix.** The sampler looks its tags up again whenever the host has loaded another program, even of the same edition.
- **Tests.** `tests/open/cases/new_strings_setting_misses_open_subscriptions.py`.

# A new `strings` setting misses open subscriptions

- **Ids.** scada 10
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** It takes plain use: a deploy that only sets `strings = "windows-1252"`, for a program with no literal outside ASCII. Expected: all clients follow. Got: the stream and MQTT go on with Latin-1, marked good, while a new stream shows other text. A command with an umlaut and a euro sign is then stored as UTF-8 bytes. It lasts until the subscription or the primary changes.
- **Cause (traced).** The program's fingerprint lacks `strings` (src/st/program.cpp:86), so the edition stays, and the sampler keeps its old tags (src/stream/sampler.cpp:135).
- **Fix to try** is to put `strings` into the fingerprint, or choose the tags again when the loaded program is another.
- **Test.** `tests/open/cases/new_strings_setting_misses_open_subscriptions.py`, as an expected failure.

# Tags are slow and mislabelled at a period of 5 s

- **Ids.** page 6
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** The panel is empty for 16 s on a sound plant, and blames the host. With the primary frozen it says "Live tags" for about 10 s, and fresh values came 17 s after the takeover.
- **Test.** `tests/web/test_open_page.py`, as an expected failure.

# Tags are slow and mislabelled at a period of 5 s

- **Ids.** page 6
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** The panel is empty for 16 s on a sound plant, and blames the host. With the primary frozen it says "Live tags" for about 10 s, and fresh values came 17 s after the takeover.
- **Cause.** The page checked its tags by reads of their own, each of which waits for a scan. It learned of a frozen primary only when its read had timed out.
- **Fix.** It checks tags only after a read has been refused. Values are old as soon as the overview has no primary, and a read is given up when the primary changes.
- **Test.** `tests/web/test_claims.py`.

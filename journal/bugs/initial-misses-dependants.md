# The description's `initial` did not reach what is worked out from it

- **Found by** a model tester of clients, with `initial_does_not_reach_dependants`.
- **How it showed.** With `initial = { Capacity = 500 }`, `HighLimit : INT := Capacity * 9 / 10` was 900, from the declared 1000. An `FB_init` got the declared value too.
- **Cause.** The values were put over an image on which the start code had already run.
- **Fix.** That code runs again for the controller, on a fresh image that has the values. They are put over its results as before.
  It assigns a variable such as `HighLimit` whatever that holds, so a value for one that it also reads is refused by name.
- **What failed.** Looking for those reads when the values are given found only those of globals: the bodies of blocks are freed after translation.
- **Limits.** What a set-up writes outside its instance, which a deploy's preview goes by, is still noted from the declared values. A declared value that makes the set-up fault is still an error.
  A structure or array in `initial` replaces the whole declared value, [as before](../language-rules.md#values-that-give-only-a-part).
- **Test.** `Initial.*` in `tests/plant/initial_test.cpp`.
- **Cost.** One more run of the start code for each set of values. A stored revision keeps the old meaning until the next deploy.

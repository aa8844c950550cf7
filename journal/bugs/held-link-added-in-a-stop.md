# A held link that is added in a stop is not waited for

- **Ids.** fixes10 2
- **State.** Open.
- **Found by** a model tester of the fixes.
- **How it showed.** A deploy gave a stopped receiver a link with `hold_inputs`. After `vplc start`, it ran on its own value while the sender was still stopped.
- **Cause.** [The wait for held links](held-link-runs-on-a-declared-value.md) ends with the run's first scan.
- **Fix.** Not tried. Keep in each inlet's state whether it has ever given a value, and let no halt end before it has.
- **Test.** `open.test_added_links`.

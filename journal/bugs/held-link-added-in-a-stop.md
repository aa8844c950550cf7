# A held link that is added in a stop is not waited for

- **Ids.** fixes10 2
- **State.** Fixed.
- **Found by** a model tester of the fixes.
- **How it showed.** A deploy gave a stopped receiver a link with `hold_inputs`. After `vplc start`, it ran on its own value while the sender was still stopped.
- **Cause.** [The wait for held links](held-link-runs-on-a-declared-value.md) ends with the run's first scan.
- **Fix.** An inlet stays `unheard` until it has given a value, and no halt ends before then. See [rings of links](../link-rings.md).
- **Test.** `test_a_start_waits_for_a_held_link_that_came_in_the_stop`.

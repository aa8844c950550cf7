# A stop that waits for the program does not outlast a deploy or a restart

- **State.** Fixed.
- **Found by** a model tester, on real processes.
- **How it showed.** A `momentary` tag with `stop_value = true` was pressed while the program waited for a coupler, and the answer was `done`. A deploy, or a clean restart of all hosts, came before the program ran. The machine's latch was retained.
  - If the client had also written FALSE, as most panels do, the machine ran again. So it did after a restart if the tag was not retained.
  - Otherwise the tag stayed TRUE. A program that stops on its edge took a start, and then missed the next Stop press, which was confirmed too.
- **Cause.** No deploy or start carries a press. In its place the tag is left TRUE, which a release overwrites and which nothing resets once the press is gone.
- **Fix.** Such a press is no longer confirmed: the answer is `unknown`, and says to press again after a deploy or a restart. It is still kept for the program, and no longer leaves the tag TRUE. A deploy or a restart still drops it. To carry it, a start would have to store presses, and a deploy to map them to the new layout. To refuse it would lose the stop in every short wait for a coupler.
- **The repeat.** A repeat with the same id was then answered `done`, since the ring of ids said only that the write was made. The ring now [says what became of each press](../presses.md#repeats).
- **Test.** `test_a_stop_that_a_deploy_can_lose_is_not_confirmed_and_leaves_nothing_on` in `tests/e2e/calls/test_presses.py`.

# A stop that waits for the program does not outlast a deploy or a restart

- **State.** Open.
- **Found by** a model tester, on real processes.
- **How it showed.** A `momentary` tag with `stop_value = true` was pressed while the program waited for a coupler, and the answer was `done`. A deploy, or a clean restart of all hosts, came before the program ran. The machine's latch was retained.
  - If the client had also written FALSE, as most panels do, the machine ran again. So it did after a restart if the tag was not retained.
  - Otherwise the tag stayed TRUE. A program that stops on its edge took a start, and then missed the next Stop press, which was confirmed too.
- **Cause.** No deploy or start carries a press. In its place the tag is left TRUE, which a release overwrites and which nothing resets once the press is gone.
- **A way to fix it.** Ignore a release while the press waits. After a deploy or a start, turn each such tag that is TRUE into a press again. A tag that is not retained needs more, or a refusal by `vplc check`.
- **Test.** `StopBeforeADeployTest` in `tests/e2e/calls/test_presses.py` is an expected failure.

# A rebuilt plant leaves a controller lost that was once relocated

- **Ids.** operator5 8
- **State.** Open.
- **Found by** a model tester of the operator's tools.
- **How it showed.** The controller was stopped for `backup --all`. After the rebuild it was `lost`, and `restore --all` exited with 1.
- **Cause.** A controller that has moved and is held stopped passes for one that has not run since its move.
- **Fix.** Not tried. The backup could note that it has had a primary since, apart from the stop. It takes a newest revision that still has the hold of a relocation, which only level 0.7 makes. By the code, the deploy that must come before the roll to 0.9.0 drops that hold once the controller has had a primary (`Rollout::running`).
- **Test.** `tests/open/test_rebuild.py`, as an expected failure.

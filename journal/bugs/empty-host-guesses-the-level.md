# An empty host that starts alone takes a level with no commit

- **Ids.** H29, leads 48
- **State.** Open.
- **Found by** a model that read the journal and the manual.
- **How it showed.** An empty host that starts alone can guess the wrong level for a plant that runs from files.
- **What is known.** Read: "One wrong guess remains". It needs keys made by this release and a plant run by the one before. The journal says that a wrong "new" switches controllers with no commit. See [levels.md](../levels.md).
- **Weighed and not built.** To wait for a peer: if all folders are empty and unformatted, no host would ever come up to say so. To guess the lower level: other empty hosts and the first deploy go by a peer's level, so a new plant would get old rules.
- **Fix to try.** A host that has only guessed holds its starts, goes on asking, and starts itself again if a peer names another level.
- **Test.** `NewerKeys` in tests/released/upgrade_cases.py, as an expected failure.

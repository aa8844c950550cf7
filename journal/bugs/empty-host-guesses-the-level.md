# An empty host that starts alone takes a level with no commit

- **Ids.** H29, leads 48
- **State.** Open.
- **Found by** a model that read the journal and the manual.
- **How it showed.** An empty host that starts alone can guess the wrong level for a plant that runs from files.
- **What is known.** Read: "One wrong guess remains". It needs keys made by 0.8.0 and a plant run by 0.7.0. The journal says that a wrong "new" switches controllers with no commit. See [levels.md](../levels.md).
- **Test.** None. It was shown with release 0.7.0, which the tests no longer build.

# A controller stays on two hosts that hear no inputs, though the third would

- **State.** Open.
- **Found by** a model tester, who dropped one adapter's inputs at the primary and at the standby.
- **How it showed.** The adapter tripped and stayed out, while the controller went back and forth between those two.
- **Cause.** A [deaf primary](../deaf-primary.md) hands over only to its standby, and a deaf host still passes for one.
- **Fix.** None yet. Replacing a suspect standby while the adapter is unheard mended the simulator, but not real processes. There an adapter that is out counts as unheard for only one second in two.
- **Test.** `KnownBugAdapterPaths.WithTwoDeafHostsTheThirdGetsTheController`.

# A controller stays on two hosts that hear no inputs, though the third would

- **State.** Fixed.
- **Found by** a model tester, who dropped one adapter's inputs at the primary and at the standby.
- **How it showed.** The adapter tripped and stayed out, while the controller went back and forth between those two.
- **Cause.** A [deaf primary](../deaf-primary.md) hands over only to its standby, and a deaf host still passes for one.
- **Fix.** A host that has left because it was deaf says so in each answer to a test, and is the last choice for a copy. So the third becomes the standby, whether or not the adapter counts as unheard just then, and gets the controller. The adapter may trip once meanwhile.
- **Tests.** `AdapterPaths.WithTwoDeafHostsTheThirdGetsTheController`, and `tests/open/cases/two_deaf_hosts_keep_a_controller.py`.

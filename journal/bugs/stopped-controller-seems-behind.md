# The host of a stopped controller took itself to be behind

- **Found by** the simulator's families `reshape` and `resize`, once its hosts had the rule for [being behind](../revisions.md). No release had it.
- **How it showed.** A controller that an operator had stopped could not be resumed. On real hosts that would last while etcd is down.
- **Cause.** Half of the ledger's `revision` had been given to the length of a stop, and `Slot::stored_revision` still read both halves.
- **Fix.** It reads a value of the field's own type.
- **Test.** `AHostThatIsNotBehind.ResumesAControllerThatWasStopped`, and `QuickSet` for those two families.

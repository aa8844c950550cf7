# A write of a structure could give a member that is an input

- **Found by** a model tester of the core.
- **How it showed.** The write was confirmed, and the scan copied the input over that member before the program saw it.
- **Cause.** Only a tag that lay wholly in `%I` was refused.
- **Fix.** A value that gives such a member is refused, and the message names it, as for a link's target. The input itself was never changed.
- **Test.** `WiredMembers.AValueMayNotGiveOneThatIsAnInput`.
- **Cost.** A client that writes back a whole structure must leave such members out. Restores are as before.

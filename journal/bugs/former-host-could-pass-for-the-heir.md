# A former host could pass for the heir

- **Ids.** H10
- **State.** Open, only if no coupler has applied any scan since that host was cut off.
- **Found by** a model that read the journal and the manual. It has never shown.
- **Cause.** Voters know an heir by its seat's number, and a newcomer can get the number of a former host. That one goes on scanning if it is cut off together with a deposed primary. See [members.md](../members.md).
- **What is checked.** The simulator now has that history, with the claim between a takeover's commit and its first frame. The voters do grant the former host's promise. But a rescue also needs the newest scan that any of them has applied, which it lacks. That held in 200 seeds. With that rule taken out, it wins and loses a confirmed write.
- **What is left,** by reading. Every frame since the cut is lost while the votes get through, all eight numbers are used up meanwhile, no coupler reboots, and a takeover then names the newcomer as heir.
- **Fix to try.** Name no heir to a voter whose last applied scan is older than the membership. That changes a claim, so it needs the model first.
- **Test.** `Members.AFormerOneDoesNotPassForTheHeirThatHasItsNumber`.
- **No expected-failure test.** No history that shows what is left has been built.

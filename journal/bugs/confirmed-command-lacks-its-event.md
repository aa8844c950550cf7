# A confirmed command can be missing from the history

- **Ids.** U29, A14
- **State.** Fixed.
- **Found by** a model that read the journal, and shown by a model tester.
- **How it showed.** A host confirmed a force, and died with its disk before another host had the event.
- **Cause.** Other hosts had to fetch the event by TCP, which can fail or lag while scans go on. And they saved it up to a second after the answer.
- **Fix.** The host also sends the event to the controller's other hosts, at the ports of its scans, and answers once one has saved it. If none has within half a second, a host that has fetched it will do, as before. If no host has it after 3 s, the answer says so. That now takes a cut that the scans do not pass either. See [the design](../true-reports.md#the-event-of-a-command).
- **Cost.** A command waits for a second disk. There is a new kind of message, which is sent from the commit of the upgrade on.
- **Test.** `tests/e2e/calls/test_lone_event.py`, and `HistoryTest.ACommandIsPostedUntilASecondDiskHasItAndALongOneIsLaterReplaced`.

# A confirmed command can be missing from the history

- **Ids.** U29, A14
- **State.** Open. The answer now tells of it, but the event can still be lost. To send a short event with the scan has not been tried.
- **Found by** a model that read the journal, and shown by a model tester.
- **How it showed.** A host confirmed a force, and died with its disk before another host had the event.
- **Cause.** It waited 1 s for a copy, and not at all if no host had asked in the last 2 s, as on a busy machine.
- **Fix.** It waits 3 s whenever the controller has a standby. If no host has fetched the event by then, the answer says that only this one has it. The event can still be lost with that disk. See [the design](../unproven-answers.md).
- **Test.** `test_a_force_says_so_if_no_other_host_has_its_event` and `HistoryTest.ACommandWaitsForAHostThatIsUpThoughItHasNotAskedLately`.
- **Expected failure.** `tests/e2e/calls/test_lone_event.py`.

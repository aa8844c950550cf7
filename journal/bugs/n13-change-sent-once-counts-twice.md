# A write that was sent once counted twice, and a `start` undid a later `stop`

- **Found by** model testers of clients' histories and of leads: `history/write_sent_once_counts_twice_after_pause`, `leads/relayed_start_undoes_later_stop`.
- **How it showed.** The primary paused for 2.5 s with the change in a scan. When it woke, its relay offered the call to the new primary, which had had over 480 changes since.
- **Cause.** An id that the ring lacked was taken for new.
- **Fix.** Every attempt has the anchor from before the first. The scan applies an unknown id only while it has that anchor. See [calls.md](../calls.md).
- **Test.** `Retry.WithAnAnchorIsNotMadeOnceItsIdMayHaveBeenForgotten`, `OnceTest.EveryAttemptHasTheAnchorFromBeforeTheFirstAndSoHasTheIdThatIsGivenOut`.
- **Cost.** One more round trip for each change, and one more pass over the ring in its scan.
- **What failed.** The anchor was first the id plus its slot. The test's ids count upwards, so two entries gave one sum, and it failed.

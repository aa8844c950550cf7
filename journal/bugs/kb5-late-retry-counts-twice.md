# A retry after 480 other changes counted twice. Open in one case

- **Found by** the developers (KB5), and shown by a model tester of clients' histories (N19): `history/kb5_retry_after_480_changes_counts_twice`.
- **How it showed.** A write with an id of the client's own, 490 other changes in about a second, and the same write again. It counted twice. The 504 that asks for such a retry takes 5 s.
- **Cause.** The ledger has room for 480 ids.
- **Fix.** vplc's own retries, and the ids that it gives out, have an anchor, and never count twice ([calls.md](../calls.md)). A client with its own id can send the anchor too. For one that does not, every copy puts the ids that leave its ledger into its lane's `OldIds`, which has the latest 131,072. A copy that jumps ahead, as after a pause, cannot tell whether its newest ids were undone, and answers those with `unknown`.
- **Test.** `Retry.IsKnownLongAfterTheLedgerHasForgottenItEvenByTheStandby`, `Retry.IsNotMadeAgainByAPrimaryThatWasFrozenWhileItWasForgotten`, `OldIds.HasExactlyTheLatest`.
- **Cost.** 64 KB for each lane, growing to 2.1 MB with its changes. A scan that has changes, on each copy, makes one more pass over the ring.

## Open

An id of the client's own, sent without its anchor, still counts twice after 480 changes if the primary of that moment never saw it leave the ledger:
its host was down or held no copy, or the controller has been started from disk since. So does one that is older than the lane's memory.
`KnownBugRetry.IsNotKnownToAPrimaryThatWasDownWhileItWasForgotten` shows the first.

No finite memory tells an old id from a new one, so the second has no cure. Refusing unknown ids while a primary's memory is young was rejected: every
restart of a host would fail new writes for a while. Next to try: send the old ids along when a copy is filled. That takes a new kind of message, which
0.4.0 does not tolerate during an upgrade.

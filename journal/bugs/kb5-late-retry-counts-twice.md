# A retry after 480 other changes counted twice. Open for the oldest ids

- **Found by** the developers (KB5), and shown by a model tester of clients' histories (N19): `history/kb5_retry_after_480_changes_counts_twice`.
- **How it showed.** A write with an id of the client's own, 490 other changes in about a second, and the same write again. It counted twice. The 504 that asks for such a retry takes 5 s.
- **Cause.** The ledger has room for 480 ids.
- **Fix.** vplc's own retries, and the ids that it gives out, have an anchor, and never count twice ([calls.md](../calls.md)). A client with its own id can send the anchor too. For one that does not, every copy puts the ids that leave its ledger into its lane's `OldIds`, which has the latest 131,072. A copy that jumps ahead, as after a pause, cannot tell whether its newest ids were undone, and answers those with `unknown`.
- **Test.** `Retry.IsKnownLongAfterTheLedgerHasForgottenItEvenByTheStandby`, `Retry.IsNotMadeAgainByAPrimaryThatWasFrozenWhileItWasForgotten`, `OldIds.HasExactlyTheLatest`.
- **Cost.** 64 KB for each lane, growing to 2.1 MB with its changes. A scan that has changes, on each copy, makes one more pass over the ring.

## Three more holes, found by the developers

| Hole | Fix | Test |
|---|---|---|
| A primary whose host had been down knew no id that the ledger forgot meanwhile | It knows that it has a gap, and asks its standbys' hosts over HTTP, which needs no new datagram. A change with a client's own id then takes one more scan, and up to a second if a standby's API is silent | `RunningPlant.APrimaryThatWasDownWhileAnIdWasForgottenAsksItsStandbys`, `Retry.APrimaryThatWasDownWhileItWasForgottenHasItRecalled` |
| A lost controller's resume that ended as `unknown` gave out an id with no anchor. A restart looked at no anchor either | It gets the anchor of a ring that has forgotten nothing, and a restart checks it | `OnceTest.AResumeWhoseOutcomeIsUnknownGivesOutAnIdWithAnAnchor`, `Retry.OfAResumeIsNotMadeOnceItsIdMayHaveBeenForgotten` |
| An id that a primary may have seen was answered "nothing was changed", since the search began anew until its time was up | It begins anew once | `OnceTest.AnIdThatThePrimaryMayHaveSeenIsAnsweredAsUnknown` |

## Two holes in that question, found by a model tester of this fix

`repeat_counts_twice_when_recall_is_refused`: with 24 readers on the standby's host, nine of ten repeats counted twice. With `--spare`, all ten.

| Cause | Fix | Test |
|---|---|---|
| The question shared the readers' limit, and any failure passed for "never seen" | A host's question has no limit. The change is not made, and is tried again, while a standby is silent or any host gives no sure answer | `RecallTest.AHostsQuestionIsNotRefusedForLoad`, `RecallTest.AStandbyThatGivesNoSureAnswerHoldsTheChangeUp` |
| Only standbys were asked, and the host that knew had been drained | All of the controller's hosts are asked | `RecallTest.AHostWithNoCopyIsAskedToo` |

**Cost.** While a host with no copy is frozen, such a change waits a second, and while its machine is off, 250 ms. While a standby's API is out of the primary's reach, such a change fails, and the answer names the host.

## Open

An id of the client's own, sent without its anchor, still counts twice once no host that is asked remembers it: after 131,072 changes in the lane, after a start from disk,
when only a host with no copy does that is [silent](silent-spare-throttles-writes.md) or has [another token](spare-with-old-token-blocks-changes.md), or when all have restarted. `KnownBugRetry.IsNotKnownOnceEveryHostThatSawItForgottenHasRestarted` shows the last.

**No fix** for the first. Take two histories that leave a finite memory the same, one with the id and one without. The same request must be dropped in one and made in the other.
To answer `unknown` in both would refuse every new id of a client's own for good, from the first that is forgotten.

**Tried** for the others: refusing unknown ids while a primary's memory is young. Every restart of a host would fail new writes for a while, and a client that repeats until
it is confirmed would outwait it. Waiting for a silent host with no copy would fail every such write until a dead machine is replaced. Keeping old ids on disk, and copying them between hosts, would narrow these to the first.

## Checked by a second model

**It holds** for some number of changes. That this is 131,072, and that a restart forgets, are choices, as the last sentence says.

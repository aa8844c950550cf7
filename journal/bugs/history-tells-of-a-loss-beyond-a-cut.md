# The history tells of a loss while the controller runs beyond a cut

- **Ids.** K16
- **State.** Fixed.
- **Found by** [the outside check](../outside-check-0.8.0.md#the-repeat-after-the-last-fix), seed 8637788 of the run `rooms5`.
- **How it showed.** While two rooms were parted, the side with no primary recorded `lost`, with "runs on no host that answers". The controller was faulted on the other side, and was resumed there just after the cut. No `running` followed the `lost`.
- **Cause.** A host that sees most of those it asks records a controller that none of them runs. The primary added `running` only while `lost` was the newest state, and its own resume had become that before the entry reached it.
- **Fix.** A loss is also noted under a topic of its own, which only a start or the answer of a primary ends. The entry itself stays, since it says no more than that the controller runs on no host that answers.
- **Test.** `HistoryTest.ALossThatArrivesAfterALaterStateIsAnswered`.

# The history tells of a loss while the controller runs beyond a cut

- **State.** Open.
- **Found by** [the outside check](../outside-check-0.8.0.md#the-repeat-after-the-last-fix), seed 8637788 of the run `rooms5`.
- **How it showed.** While two rooms were parted, the side with no primary recorded `lost`, with "runs on no host that answers". The controller was faulted on the other side, and was resumed there just after the cut. No `running` followed the `lost`.
- **Cause.** A host that sees most of those it asks records a controller that none of them runs. The primary adds `running` only while `lost` is the newest state, and its own resume had become that before the entry reached it.
- **Fix.** None yet. The primary could answer each `lost` that it gets, whatever came after it.
- **Test.** None: it needs a change of state between the end of a cut and the copying of the history.

# Adding or removing one vital link needs its receiver stopped

- **Ids.** J63
- **State.** Fixed.
- **Found by** a model's review of the promises that read narrower than in 0.4.0.
- **How it shows.** A deploy that adds or removes a link with no `valid`, `substitute` or `hold_inputs` is refused while the receiver runs. Release 0.4.0 took it.
- **Cause.** The two ends change in any order. In between, the receiver would halt, or [run on an old value](kb7-new-coupler-or-link-unawares.md) as it did in 0.4.0. The refusal prevents both.
- **Fix.** [The receiver waits for the link, and the sender goes on offering it](../live-links.md).
- **Test.** `test_a_running_receiver_gains_and_loses_a_vital_link`.

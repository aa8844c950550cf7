# Held link runs on a declared value

- **Ids.** none
- **State.** Fixed.
- **Found by** a model tester of the core.
- **How it showed.** After a start, a link with `hold_inputs` gives the receiver's declared value until its sender runs.
- **Cause.** `Inflow::take_feed` waited for an unheard link only if it was vital.
- **Fix.** Until its program has run, a receiver waits for a held link as for a vital one, unless the link states an `initial` value. Check and deploy refuse a ring in which no link states what to begin with. A ring that neither has seen is [an entry of its own](ring-passes-on-a-rehearsed-value.md). See [rings of links](../link-rings.md).
- **Test.** `test_held_links`, `test_added_links` and `Linked.ARingNeedsALinkThatSaysWhatToBeginWith`.
- **Cost.** A receiver no longer starts while the sender of a held link is stopped or lost.
- **Wrong guesses.** The wider rings seemed to need a new format of revisions. A ring's stored size is also part of the program's fingerprint, so widening it would have changed the programs of running plants.
- **Regression.** At first rings waited too, and started by rehearsals. They then faulted on a sender's declared 0, latched false trips, got values that no scan had sent, and restarted ten times as slowly (fixes10 1, 5, 6 and 9). That part is undone.

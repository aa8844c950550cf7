# Held link runs on a declared value

- **Ids.** none
- **State.** Fixed.
- **Found by** a model tester of the core.
- **How it showed.** After a start, a link with `hold_inputs` gives the receiver's declared value until its sender runs.
- **Cause.** `Inflow::take_feed` waited for an unheard link only if it was vital.
- **Fix.** Until its program has run, a receiver waits for a held link as for a vital one. Held links therefore count towards rings. Hosts take the size of those wider rings from the description, beside their senders' addresses. A link that a deploy adds halts no running receiver, since that is the documented way to add one.
- **Test.** `test_held_links`, and `Linked.AHeldLinkClosesARingForTheStart`.
- **Cost.** A receiver no longer starts while the sender of a held link is stopped or lost.
- **Wrong guesses.** The wider rings seemed to need a new format of revisions. A ring's stored size is also part of the program's fingerprint, so widening it would have changed the programs of running plants.
- **Regression.** A model tester found that a ring of held links then faulted at every start: it rehearsed on the sender's declared 0, and not on the receiver's safe divisor. A held link now takes nothing until its sender has finished a rehearsal.

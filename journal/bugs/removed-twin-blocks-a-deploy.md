# A removed coupler with the same settings made deploys need a stop

- **State.** Fixed.
- **Ids.** stock 13, operator 25
- **Found by** a model tester.
- **How it showed.** After a device or coupler got earlier settings back, a deploy said that it "gets other settings or addresses".
- **Cause.** The lowest number with those settings was chosen, which was the removed one.
- **Fix.** A number that is in use comes first.
- **Tests.** `Rewire.ACouplerThatRunsKeepsItsNumberThoughARemovedOneHasItsSettings`.

# While a deploy reorders an enumeration, a valid link gives another product's element

- **Ids.** values 8
- **State.** Fixed.
- **Found by** a model tester of values across changes.
- **How it showed.** About 20 scans in four deploys ran on Juice's volume for Water.
- **Cause.** A link's key had an array's bounds, but not their names.
- **Fix.** Under the rules of 0.9 a receiver's key has the names. A sender offers both keys [under any rules](change-of-rules-breaks-a-named-link.md), so the deploy that brings these rules halts no receiver. A receiver with named bounds now needs a sender that has them too.
- **Tests.** `ChangedLink.GivesNoElementToAnotherNameWhileOnlyOneEndHasChanged` and `StillServesAReceiverThatGoesByNumbersOrByEarlierRules`.

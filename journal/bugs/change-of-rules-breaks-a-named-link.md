# The first deploy with new rules breaks the link of an array that an enumeration bounds

- **Ids.** carry 3
- **State.** Fixed.
- **Found by** a model tester of the fixes to carried values.
- **How it showed.** The receiver ran on its `substitute` for up to 19 scans, though no file had changed. The rollback did so too, and with a vital link it was refused.
- **Cause.** Only a sender under the rules of 0.9 offered the key with the elements' names, and a receiver took its new key for a new link.
- **Fix.** A sender offers both keys under any rules, and the second is no part of its id. A link whose key changes only with the rules keeps its state.
- **Tests.** `ChangedLink.StaysValidWhileOnlyOneEndHasOtherRules`.

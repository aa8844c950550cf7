# An address in a `DWORD` overwrites another variable after a deploy

- **Ids.** deploy 12
- **State.** Fixed.
- **Found by** a model tester of deploys.
- **How it showed.** The deploy added a variable, and asked nothing.
- **Cause.** Only variables of pointer types raised the risk.
- **Fix.** The checker notes an assignment of an address to an integer that outlasts the call. A deploy that moves a variable of such a program asks.
- **Test.** `OnlineChange.AsksBeforeItMovesVariablesUnderAnAddressInAnInteger`.
- **Later.** [Functions and temporaries are followed too](address-reaches-an-integer-unseen.md).

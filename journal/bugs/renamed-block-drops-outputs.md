# A renamed block dropped its located and static variables

- **Ids.** operator5 4
- **State.** Fixed.
- **Found by** a model tester of the operator's tools.
- **How it showed.** A latched output went off, and a `VAR_STAT` went back to 0, with no consent.
- **Cause.** Their paths have the block's name.
- **Fix.** Those paths follow the name that the block's instances have now. If these have become several blocks, none gets the values.
- **Test.** `OnlineChange.KeepsTheOutputsAndStaticsOfARenamedBlock`.

# Some findings of the checkers are false or unexplained

- **Ids.** J22, J26, U33
- **State.** Open for the audit and the drill. The OPC UA values are [explained](../opc-ua.md#the-3400-values).
- **Found by** a model that read the journal.
- **How it showed.** Under overload, the audit and the drill have had findings that were false or never explained. In one OPC UA benchmark, 3,400 values failed the check.
- **Cause.** Unknown. The outputs of those runs were not kept.
- **Test.** None yet: it has not been reproduced.

# Some findings of the checkers are false or unexplained

- **Ids.** J22, J26, U33
- **State.** Open for the audit and the drill. The OPC UA values are [explained](../opc-ua.md#the-3400-values).
- **Found by** a model that read the journal.
- **How it showed.** Under overload, the audit and the drill have had findings that were false or never explained. In one OPC UA benchmark, 3,400 values failed the check.
- **Cause.** Unknown. The outputs of those runs were not kept.
- **Tried.** The audit's field was stopped 245 times, for 2 to 14 periods of 100 ms, to provoke `old_input`. None came: the oldest input was 106 ms old, where 300 are allowed. A sample was dated up to 40 ms after the output that it echoes had been replaced, which is [the suspected cause](../steady-tests.md#left) on a small scale. The check stays as it is, since no finding has been seen that a change could be tested on.
- **Test.** None yet: it has not been reproduced.

# The last host of three does not take back a rebooted coupler

- **Found by** design ([runs.md](../runs.md)), and a model tester: `history/kb21_last_host_refuses_rebooted_coupler`. KB21, N90.
- **Cause.** A new life is admitted only once half of the seats know of no later run.
- **Open.** Nothing was changed. To that host, two dead hosts equal two that were cut off from it and resumed by force. A rebooted coupler remembers neither, so admitting it would let two runs drive it in turn. No model or second reader has checked this argument.
- **To try next.** An operator's word that the others are down, or couplers that store their epoch.
- **Test.** `KnownBugTakeover.TheLastHostOfThreeTakesBackARebootedCoupler`.

# Half of the couplers go off and a host dies within two periods

- **Found by** an audit, and a model tester: `history/kb18_couplers_off_then_kill_loses_controller`. KB18, N90.
- **Cause.** The standbys hold a roster of which no majority answers, and the owner died before it could have the silent ones abstain.
- **Open.** Nothing was changed. To the standbys this equals a cut that leaves the owner alive with the other couplers, which are a majority and let it go on. If the minority could elect, that cut would have two owners. No model or second reader has checked this argument.
- **To try next.** With two standbys, both are two of three copies, and could outvote the owner if it could never go on with couplers alone. That would stop the last host of three.
- **Test.** `KnownBugTakeover.ADeathJustAfterMostCouplersWentOffLosesNothing`.

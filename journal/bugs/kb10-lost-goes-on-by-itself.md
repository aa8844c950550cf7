# A controller says `lost`, and then goes on by itself

- **Found by** the simulator (`revenant` 72011770), and a model tester: `history/kb17_kb10_staggered_cut_stops_controller`. KB10.
- **Cause.** A claimant that has got nowhere for 500 ms reports `lost`, and keeps asking. When the couplers answer, it wins. A host that is cut off also logs as `degraded` what others have taken over.
- **Fix.** A claimant that has heard no coupler for as long says that it is `stranded`. People then see `unknown`, with a note that it may go on by itself. `vplc resume` still works, since the couplers may never return.
- **Open.** A claimant that some couplers answer, but too few, or that waits for a witness or a frozen rival, still says `lost`. So does the host's own metric. The log of a host that is cut off is unchanged.
- **To try next.** Work out from the votes whether the silent voters could still make it win. To stop it from asking would make every cut of 500 ms need an operator.
- **Test.** `Reach.AClaimantWithoutItSaysThatItMayYetGoOn`, `StatusTest.AControllerIsNotLostWhileACopyMayGoOnOnceItHearsTheCouplers`, and for the rest `KnownBugStatus.ALostControllerDoesNotGoOnByItself`.

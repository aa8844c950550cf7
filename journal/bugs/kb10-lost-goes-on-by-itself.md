# A controller says `lost`, and then goes on by itself

- **Found by** the simulator (`revenant` 72011770), and a model tester: `history/kb17_kb10_staggered_cut_stops_controller`. KB10.
- **Cause.** A claimant that has got nowhere for 500 ms reports `lost`, and keeps asking. When the couplers answer, it wins. A host that is cut off also logs as `degraded` what others have taken over.
- **Open.** Nothing was changed. Such a claimant must allow `vplc resume`, since the couplers may never return. To stop it from asking would make every cut of 500 ms need an operator.
- **To try next.** A state of its own for a controller whose claimant could still win, which the status, alerts and `resume --lost` treat as they do `unknown`.
- **Test.** `KnownBugStatus.ALostControllerDoesNotGoOnByItself`.

# A repeated resume or undrain undid a later stop or drain

- **Found by** model testers of the API and of clients' histories: `api/retried_resume_undoes_stop`, `history/repeated_resume_starts_stopped_controller`, `api/retried_undrain_undoes_drain`.
- **How it showed.** The same call with the same id started a machine that had been stopped since, or put a drained host back in service. The history showed neither.
- **Cause.** A restart's id never entered the ledger, and would have been hashed with another verb than its repeat. Drains had no memory at all.
- **Fix.** A start from disk enters the id, and all three verbs are hashed as `resume`. `DrainBook` keeps a host's last 1,000 ids in the file `drain-ids`.
- **Test.** `RunningPlant.ARepeatedResumeLeavesAStoppedControllerStopped`, `OnceTest.ARepeatedUndrainDoesNotUndoALaterDrainEvenAfterARestart`.
- **Cost.** One more small file in a host's data folder.

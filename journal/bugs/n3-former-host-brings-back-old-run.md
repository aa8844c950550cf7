# A host that regained a seat replaced the running controller

- **Found by** a model tester of deploys: `deploy/former_host_brings_back_old_run`.
- **How it showed.** The live run took itself for superseded, and the controller restarted from a state that was older than a move.
- **Cause.** Epochs begin again at each start from initial values, and the old disk's were higher.
- **Fix.** Each first run has a birth, in the ledger, the log, surveys and reports. Epochs of another birth are ignored, and its state is set aside once a live run is met.
- **Test.** `ForeignDisk.ItIsSetAsideAndDisturbsNoRun`, `LogTest.AStateOfAnotherBirthGoesToALogOfItsOwn`.
- **Cost.** Version 2 of `retained.log`. A host of 0.4.0 cannot join a controller that was born under this release.

# A controller that was left out of the plant for one run came back `lost`

- **Found by** a model tester of the core's fixes: `controller_left_out_once_comes_back_lost`. Release 0.4.0 started it.
- **How it showed.** After clean stops only, it needed `vplc resume`.
- **Cause.** A host that ran without a seat put its memory of that controller in doubt, since others might start it meanwhile. That cannot happen to a controller that the plant lacks.
- **Fix.** Only a controller that the plant has on other hosts is put in doubt. The simulator's disks do the same.
- **Test.** `HostTest.ADiskIsInDoubtOnlyIfItsControllerMayHaveRunElsewhere`.
- **Cost.** None.

# A first start beside a slow disk can end as lost

- **State.** Fixed.
- **Found by** a change that read the simulated clock once more, which made `ForgetfulDisk.AnyOneThatSurvivesShowsThatAFirstRunBegan` fail.
- **How it showed.** Three formatted hosts boot together, and one disk takes up to a second. In 3 seeds of 200, one seat says `lost` and nothing runs for the 30 s that were tried.
- **Cause.** The test, which wiped and restarted all hosts in no time. A coupler's answer to the run before was still on its way, and rightly told a seat that the controller had run. The slow disk had no part in it.
- **Fix.** The test lets a millisecond pass. The first guess was that two seats began a start at once, and that one forgot having abandoned its own. A rule against that changed nothing, and was taken out.
- **Test.** `FirstStart.ASlowDiskOnlyDelaysIt`.

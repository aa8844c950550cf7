# A first start beside a slow disk can end as lost

- **State.** Open.
- **Found by** a change that read the simulated clock once more, which made `ForgetfulDisk.AnyOneThatSurvivesShowsThatAFirstRunBegan` fail.
- **How it showed.** Three formatted hosts boot together, and one disk takes up to a second. In 3 seeds of 200, one seat says `lost` and nothing runs for the 30 s that were tried.
- **Cause.** Not traced. The guess is that two seats begin a start at once, each with a birth of its own, and that one forgets having abandoned its start when it agrees to the other's.
- **Test.** `KnownBugFirstStart.ASlowDiskOnlyDelaysIt`.

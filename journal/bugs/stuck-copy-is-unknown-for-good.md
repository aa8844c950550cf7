# A controller that could never go on stayed `unknown`

- **Found by** a model tester of the core: `stuck_copy_shows_unknown_for_good`. No release had it.
- **How it showed.** A standby stalled, and its primary went on alone, was killed and restarted. With all hosts up, the status said for good that it might go on by itself. `vplc resume --lost` worked.
- **Cause.** The restarted seat heard the claimant while that was live, and rested, so it was vacant. Since [KB10](kb10-lost-goes-on-by-itself.md) the status took every vacant seat for a copy that might yet answer.
- **Fix.** A host says which of its vacant seats have a copy, and only those count.
- **Test.** `StatusTest.NorIsItWhileTheHostsThatACopyWaitsForAreUp`.
- **Cost.** One more key in a host's report.
- **Not chosen.** To wake a seat that is asked to give up. A claimant that waits for a pledge asks for no such thing.

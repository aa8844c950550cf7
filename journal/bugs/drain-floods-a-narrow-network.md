# A drain of large controllers floods a narrow network

- **Ids.** storm 3
- **State.** Open.
- **Found by** a model tester. In release 0.8.0 the same drain begins an overload without end.
- **How it showed.** Four hosts had 40 controllers of 60 KB, and cables that pass four times the calm packets. A death tripped nothing, but a drain tripped up to 79 times, and left scans degraded for 4 s. SIGTERM did the like. With 1 KB nothing tripped.
- **Cause, read.** The copies of a host that is leaving wait for no turn, and their fills are not paced (`Recruiter::is_pressed`). A stop [has only 4 s](ration-stops-lines-that-need-a-standby.md), and a primary cannot tell a standby's drain from its stop.
- **Fix to try** is to say in the acknowledgement which it is, and to let a drain take turns. There was no time for that.
- **Test.** `KnownBugNarrowNetwork.ADrainOfLargeControllersTripsNothing`, as an expected failure.

# One stuttering host of two trips couplers

- **Found by** a model tester, on release 0.4.0: `stuttering_host_trips_couplers`.
- **How it showed.** Stalls of up to 6 periods, a few milliseconds apart, gave gaps of 2.3 periods at 40 ms.
- **Cause.** The stalls used up the sound lane's budget for repeats. When the standby then acknowledged a scan and stalled before it had sent the frames, the owner could not afford to send them itself.
- **Fix.** If no segment has answered, and that member's lane has been silent since the frames were due, they go in any case, once.
- **Test.** `Stutter.OfOneHostTripsNothing`. Of 150 such histories, 104 tripped before and none after.
- **What failed.** With one controller on the lane, 4,000 histories showed nothing: time alone earns it enough.
- **Cost.** In overload, at most one more frame for each segment and scan, and only beside a silent lane.

# At full load, runs miss the bound at 2 ms

- **Ids.** J66, J30, J31, J61, U45
- **State.** Open.
- **Found by** full-size drills: KB26. [The figures](../performance-to-0.5.0.md) are longest gaps of 1.70 to 22.11 periods over 20 kills, in six runs, four of them with trips.
- **Worse in 0.5.0,** by [the alarm for a long scan](../cost-of-0.5.0.md#which-mend-it-is).
- **Cause.** Mostly stops of the shared machine. Some misses have no stop to explain them, and [KB27](kb27-slow-spell.md) is the likeliest cause of those.
- **In the simulator,** with 42 controllers at 2 ms on six hosts and two standbys, a stop of all hosts together costs no deadline up to 0.9 periods, and always does from 1.25.
  Stalls of single hosts that come within three periods of each other cost one in one history of five at half a period, and in all five at three quarters. So stalls that are too short and too scattered to count as a stop of the machine can add up to a miss.
  That fits the drills' reports, whose longest gaps list short stalls of several hosts. It is not shown to be the cause of every real miss.
- **Open.** [Recovery](../recovery.md) ends most of the storm that followed a stall, and the alarm is gone. No fix is possible for a stop of the whole machine that lasts over a period.
- **Traced since.** [Single misses](../traced-misses.md) has their causes and the fixes. In [the newest figures](../figures-0.8.0.md), three runs on a quiet machine held. On one that stalled, a run with kills and both upgrades from 0.7.0 did not.
- **Rarer since** [copies stay together in a storm](../amplified-storms.md): stalls of three quarters of a period trip 8 histories of 130.
- **To try next.** Dedicated cores, to tell the machine from the protocol.
- **Test.** `KnownBugDeadlines.StallsThatAreHarmlessTogetherTripNothingWhenTheyComeApart`.

# A standby that reached only a minority of the couplers counted as protection

- **Found by** a model tester of the core's fixes: `standby_that_reaches_a_minority_counts`.
- **How it showed.** The standby was cut from two segments of three. The status said `protected`, a sound spare went unused, and one death lost the controller.
- **Cause.** Any segment's answer proved reach, but a claim needs a majority of the voters.
- **Fix.** `Reach` keeps account of each segment, and judges by the roster. A new learner must hear a majority first. An owner blames a copy only while it hears a majority itself.
- **Test.** `Reach.AStandbyWithItToAMinorityIsReplacedForAsLongAsThatLasts`, `Reach.AStandbyWithItToAMajorityStays`.
- **Cost.** A learner with several segments needs a few more round trips before it is paired. With 20 segments, such a cut shows after some seconds.

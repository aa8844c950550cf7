# A rack that loses its links one by one takes lines with it

- **Ids.** K51, machines 1
- **State.** Fixed.
- **Found by** the simulator, with the reference plant's 150 controllers at 100 ms on 30 hosts. Each link or machine was cut at a time of its own within 250 ms, as [on real machines](../thirty-machines.md#the-partition).
- **How it showed.** With [the first fix](standby-in-a-cut-rack-takes-the-line.md), 28 of 40 cuts still stopped up to twelve lines for their whole length.
- **Causes, traced.** That fix needs a copy to hear no other rack at all, and in an uneven cut it hears some.
  1. A standby that had lost its primary and its sibling claimed after 0.35 of a period. The primary's outputs were due at 0.5, so it won.
  2. A primary that had lost one standby and then the other claimed before they did.
  3. A primary that had lost the couplers first took a rack mate as its only voter.
- **Fix.** A copy whose partners are both silent and in other racks lets them go first, as rule 7 of `schedule/detector.hpp` has it. A rack mate stands in for silent couplers only if no other rack has a spare seat. The first and third change left 4 of 40 cuts, and all three none of 80.
- **On real processes,** nine hosts with 90 controllers had their links cut in eight steps over 0.3 to 0.4 s. Lines tripped in 6 of 9 cuts before. Now two did, in 1 of 9, which was not traced.
- **Cost.** If two of a controller's hosts die within a few periods, the gap is about 0.3 of a period longer. Periods under 20 ms and stock devices keep the old rule, since there two silent partners most often mean a stall.
- **Limit.** Spread over a second, 2 of 10 cuts still stopped a line. That is [the limit of two copies](kb17-staggered-cut.md).
- **Tests.** `RackCut.*`.

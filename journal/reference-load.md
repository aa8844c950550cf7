# Making the reference load

## The problem

Every figure rests on this load, so it must be as heavy as stated and must show wrong outputs. It also
has to compile in seconds, although each of its 600 controllers has its own number and sizes of couplers.

## Few programs

A program for each controller would have been the most like a real plant. The eight shared ones take
1.4 s of CPU to compile and check, which puts 600 at about 100 s of CPU (extrapolated), so that was not built.
The programs instead walk packed `%I` and `%Q` arrays by a table of coupler sizes that comes from the
description. The price is that each image has room for the largest I/O map: 7 KB, or 28 KB at 100 ms.

The busiest 1% need 16 KB to rewrite. That buffer is in a second variant of each program, because in all
of them it would have added over a fifth to most images, and so to every full copy.

## Scan cost

Each program runs a model of its machine some steps ahead, and the result limits a speed or moves a
setpoint, so the compiler cannot drop it. The steps form one chain of dependent floating-point
operations. The generator sets their number from a cost for each step.

The first guess, made before there was a compiler, was 10 ns a step for all. It gave mean scans of 9 µs
at 2 ms and 27 µs at 10 ms: half the stated load. Measured on an AMD EPYC VM, over all 600 controllers in two runs:

| Program | Least | Median | Used |
|---|---|---|---|
| Motion | 3.4 ns | 3.8 to 3.9 ns | 3.7 ns |
| Filler | 5.8 ns | 6.1 to 6.3 ns | 6.0 ns |
| Conveyor | 3.9 ns | 4.2 ns | 4.1 ns |
| Utility | 8.5 ns | 9.1 to 9.2 ns | 9.0 ns |

The constants are just under the medians, so that any error makes the load heavier. A compiler that
makes these loops faster lightens it: `vplc check --measure` shows that, and the constants must then follow.

They did not follow when the compiler changed, and the means drifted up to 26, 58 and 573 µs. The constants are now
4.5, 6.6, 4.55 and 10.1 ns, which brings the means back to the stated load or just above it.

## Changed bytes

The first version changed a median of 83 to 88 bytes a scan, over 32 s of simulated time. Four more
history entries a scan brought it to 98 to 104, with ordinary controllers from 59 to 192 by their number of
couplers. With the inputs, those bytes lie in about 19 lines of 64 bytes, or 26 at 100 ms, because each
coupler's outputs change a little. Sending whole lines would therefore cost about ten times the changed bytes.

The recipe table is all but 512 of the retained bytes. A smaller one would have made changeovers easy,
and a record larger than a datagram is the case that they are there to test.

## Outputs that depend on all the state

Reading 64 KB on every scan would take much of a 20 µs budget, and real programs do not. A cursor folds
twelve recipe entries a scan into a signature that every coupler is sent. A wrong entry shows within one
sweep, which is 2.7 s at 2 ms and 14 s at 10 ms. At 100 ms a sweep is longer than the time between
changeovers, so there a wrong entry can be rewritten before the cursor reaches it. The planner's
look-ahead reads about 6,000 more entries on each of those scans.

## Models that forgive the network and not the controller

A model that is damaged by a legal two-period gap would blame the protocol for nothing. All loops have
a gain of 1/16 a period, all machines stop dead at their safe values, and the filler takes a new target
only between bottles, since a changeover could otherwise open the valve over a bottle that had just
left. The tests run each machine with outputs two scans late, 30% of them held for two periods, and a trip every hundred scans.

All 600 controllers ran 32 s of simulated time over their models with no damage and no fault, and
`Produced` equalled the model's count after every scan. One step of a model with 15 couplers, sensors
included, takes 146 to 184 ns.

Counts come from a running 32-bit counter, never from edges. The first version took any step back for a
restart from zero. One sample arriving out of order would then have added the whole count again. Now the
machine waits, and only a counter that stays back for nine scans has restarted. That is sound because
a valid sample is at most three periods old, and a waiting machine makes no units.

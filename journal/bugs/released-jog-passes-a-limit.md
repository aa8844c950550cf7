# A released jog passes a limit

- **Ids.** motion 6
- **State.** Fixed.
- **Found by** a model tester of motion.
- **How it showed.** A jog with a gentle ramp was let go at 90, and ran to 140 with a `HighLimit` of 100.
- **Cause.** Stops skipped every check, and moves and slaves began to brake only at the limit.
- **Fix.** [One check sees every setpoint](../motion-limits-and-breaks.md), and takes it only if the axis can still stop within its limits.
- **Tests.** The tests of `Stop` with limits, and `RandomOrders`.

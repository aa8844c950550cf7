# A stop speeds a slave up, and a ramp onto a cam throws it back

- **Ids.** motion 3, motion 4
- **State.** Fixed.
- **Found by** a model tester of motion.
- **How it showed.** `MC_Stop` of a cam's slave with a `Jerk` took it to 13 times its velocity and 690 mm. A slave that ramped onto a running cam went 685 mm backwards.
- **Cause.** The new profile began with the cam's acceleration, and could end that only at `Jerk`.
- **Fix.** A profile inherits an acceleration only from a profile. One that comes from a master is dropped where it would carry the axis away.
- **Tests.** `Stop.OfASlaveDoesNotSpeedItUp`, `Stop.ARampOntoACamKeepsToItsVelocityDiff` and `RandomOrders`.

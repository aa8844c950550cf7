# A wrong setting gets a stop refused

- **Ids.** motion 33
- **State.** Fixed.
- **Found by** a model tester of motion.
- **How it showed.** After a client wrote a negative `Jerk`, neither a released jog nor `MC_Stop` stopped the axis.
- **Cause.** A stop's inputs were examined like any order's.
- **Fix.** A stop takes the first usable ramp of its own, the axis's and the present order's. A buffered halt takes the place of an order that waits.
- **Tests.** `Stop.IsRefusedForNoInputOrSetting` and `Stop.ThatIsBufferedTakesThePlaceOfAnOrderThatWaits`.

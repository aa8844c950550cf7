# A takeover stops an encoder's slave

- **Ids.** motion 29
- **State.** Fixed.
- **Found by** a model tester of motion.
- **How it showed.** A slave at 70% of its `MaxVelocity` stopped with `mcErrorSetpointJump`.
- **Cause.** One sample's travel was divided by the program's time, though samples are not evenly spaced.
- **Fix.** Such a slave may be ahead of `MaxVelocity` by two periods' way in all.
- **Tests.** `Encoder.ALateSampleDoesNotStopItsSlaveButTooMuchSpeedDoes`.

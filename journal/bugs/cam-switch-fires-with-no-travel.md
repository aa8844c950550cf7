# A cam switch fires for a way that the axis never went

- **Ids.** motion 19, motion 20, motion 38
- **State.** Fixed.
- **Found by** a model tester of motion.
- **How it showed.** A switch for the positive direction came on when an encoder stopped after running backwards. Switches fired when a drive homed itself, and after a lag error, which also made a new slave jump.
- **Cause.** Only a powered axis noted its direction. A break was counted a scan or more before the position jumped.
- **Fix.** The switch keeps the direction of its last travel. An axis falls back to its motor in the break itself, each scan of a drive's homing is a break, and switches are off meanwhile.
- **Tests.** `Encoder.AOneWaySwitchStaysOffWhenItStopsAfterRunningBackwards`, `Feedback.HomingByTheDriveFiresNoSwitch` and `Feedback.TheFallBackToAJammedMotorIsNoTravel`.

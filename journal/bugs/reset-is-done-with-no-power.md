# MC_Reset is done with no power

- **Ids.** motion 28
- **State.** Fixed.
- **Found by** a model tester of motion.
- **How it showed.** It showed `Done` after 5 s beside a silent drive.
- **Cause.** Its timeout concluded with no error.
- **Fix.** It fails with `mcErrorNoDrive` or `mcErrorDriveOff`.
- **Tests.** `Feedback.AResetFailsIfThePowerDoesNotComeBack`.

# A Logix axis that was virtual cannot be switched off

- **Ids.** motion 15
- **State.** Fixed.
- **Found by** a model tester of motion.
- **How it showed.** A deploy made a virtual axis a drive. It was enabled with no `MSO`, and stayed so after `MSF` and a restart.
- **Cause.** `IsVirtual` was a retained setting, which the deploy kept.
- **Fix.** Each scan gives it the declaration's value. The axis's other settings still keep their running values in a deploy, as the manual says.
- **Tests.** `LogixAxis.ThatWasVirtualWaitsForAServoOnAndObeysAServoOff`.

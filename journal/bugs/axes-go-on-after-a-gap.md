# Axes go on after a time with no scan

- **Ids.** motion 10
- **State.** Fixed.
- **Found by** a model tester of motion.
- **How it showed.** After 10 s with no network a line shaft went on by itself, and a drive stayed homed.
- **Cause.** Only a scan that did not run the program set the axes' mark, and here there was no scan.
- **Fix.** The host also sets it when the program's time has stood still for missed periods. This needs no deploy.
- **Tests.** `AxisBreak.HaltsAllAxesWhenTheProgramsTimeHasStoodStill`.

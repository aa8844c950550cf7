# A restore leaves a Logix axis running

- **Ids.** motion 16, operator 9
- **State.** Fixed.
- **Found by** two model testers.
- **How it showed.** After a restore a belt ran on with `Jog.IP` FALSE, so the rung that stops it never fired.
- **Cause.** The restore's prescan cleared each instruction's flags, and nothing told the axis.
- **Fix.** A restore that asks for a prescan also sets the axes' mark, so they stop as at a start. This needs no deploy.
- **Tests.** `RestoreTest` in `test_axis_breaks.py`.

# A takeover during a coupler's silence stops and unhomes its axis

- **Ids.** axes 2
- **State.** Fixed.
- **Found by** a model tester of the fixes to motion and Logix.
- **How it showed.** A segment was silent for 1 s of a watchdog of 3 s, and the primary was killed meanwhile. Its drive stopped with `mcErrorNoDrive`, and lost `Homed`. Release 0.8.0 went on.
- **Cause.** [The test for a reboot](axis-is-not-told-of-another-source.md) compared a returning coupler's life with one that only the earlier primary had noted.
- **Fix.** Every copy of a controller with wired axes notes the life with which a coupler leaves the roster. That costs such a copy one comparison of rosters in each scan. A copy that joined during the silence still assumes a reboot, which is the safe side.
- **Tests.** `AxisBreak.IsNoneInATakeoverDuringASilence`.

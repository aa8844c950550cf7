# An axis is not told that its position has another source

- **Ids.** motion 11, motion 12, motion 13, motion 35
- **State.** Fixed.
- **Found by** a model tester of motion.
- **How it showed.** A slave jumped by 3,000 counts when a deploy removed its encoder's coupler, or when a link gave its substitute. A drive stayed homed when its coupler was exchanged or rebooted.
- **Cause.** The axis went by addresses and a status word. Only the host knows a coupler's identity and life, and a link's validity.
- **Fix.** [The host tells that axis](../motion-limits-and-breaks.md), by a patch among the scan's writes. This needs no deploy.
- **Tests.** `AxisBreak` in the simulator, and `LinkTest` in `test_axis_breaks.py`.
